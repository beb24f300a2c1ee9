// One request to one untrusted server.

import { ByteWriter } from "./bytes.js";
import { parseObject } from "./codec.js";
import { ApiError } from "./errors.js";
import { INACTIVITY_TIMEOUT_MS, MIN_BYTES_PER_MS } from "./policy.js";
import { type HttpRequest, type HttpResponse, openResponse, TimeoutError } from "./transport.js";

/** The size limit of JSON replies, which are parsed in one step. The largest receipt has about 40 KB. */
export const MAX_JSON_BYTES = 64 << 10;
/** The size limit of a day's proof, and of a part of the chain of configurations. */
export const MAX_LARGE_JSON_BYTES = 8 << 20;
/** The API's codes for the refusals of a proxy, whose replies have no label. */
const PROXY_CODES: Record<number, string> = { 413: "too_large", 429: "overloaded" };

export interface RequestOptions extends HttpRequest {
  signal: AbortSignal;
  /** The `wait_ms` of the URL. */
  waitMs?: number;
  /** The time that the server may send nothing, beyond `waitMs`. */
  replyTimeoutMs?: number;
  /** The size limit of a successful reply. */
  maxBytes?: number;
  onHeaders?: () => void;
  /** Reports the body so far. */
  onBodyProgress?: (bytes: Uint8Array) => void;
}

export interface Reply {
  status: number;
  /** The state in the server's label. */
  state: string | undefined;
  isCurrent: boolean;
  body: Uint8Array;
  bodyDurationMs: number;
}

/** Returns a successful reply. Throws an `ApiError` for any other, and the errors of the connection. */
export async function sendRequest(url: string, options: RequestOptions): Promise<Reply> {
  const { signal, waitMs = 0, replyTimeoutMs = INACTIVITY_TIMEOUT_MS, maxBytes = MAX_JSON_BYTES, onHeaders, onBodyProgress, ...request } = options;
  signal.throwIfAborted();
  const controller = new AbortController();
  let timer: ReturnType<typeof setTimeout> | undefined;
  const restartTimer = (timeoutMs: number, elapsedMs = 0) => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(new TimeoutError(`no reply within ${timeoutMs} ms`)), Math.max(0, timeoutMs - elapsedMs));
  };
  // The resolver has its own timeout, and may need 5 s to pass a silent name server.
  const onLookup = (lookup: Promise<unknown>) => {
    clearTimeout(timer);
    void lookup.then(() => controller.signal.aborted || restartTimer(waitMs + replyTimeoutMs));
  };
  const forwardAbort = () => controller.abort(signal.reason);
  signal.addEventListener("abort", forwardAbort);
  try {
    restartTimer(waitMs + replyTimeoutMs);
    const response = await openResponse(url, { ...request, onLookup }, controller.signal);
    onHeaders?.();
    // A reply about a withheld body has the receipt of its stub.
    const isSuccess = (response.status >= 200 && response.status < 300) || (response.status === 451 && response.getHeader("Rampart-State") !== undefined);
    const headersTime = performance.now();
    const body = await readBody(response, isSuccess ? maxBytes : MAX_JSON_BYTES, (bytes) => {
      const lagMs = performance.now() - headersTime - bytes.length / MIN_BYTES_PER_MS;
      restartTimer(replyTimeoutMs, Math.max(0, lagMs));
      onBodyProgress?.(bytes);
    });
    if (!isSuccess) throw buildApiError(response, body);
    const state = response.getHeader("Rampart-State");
    return { status: response.status, state, isCurrent: state === "current", body, bodyDurationMs: performance.now() - headersTime };
  } catch (error) {
    controller.abort(error);
    throw controller.signal.reason;
  } finally {
    clearTimeout(timer);
    signal.removeEventListener("abort", forwardAbort);
  }
}

/** Returns the fields of a JSON reply. */
export function parseReply(body: Uint8Array): Record<string, unknown> {
  return parseObject(JSON.parse(new TextDecoder().decode(body)), "reply");
}

async function readBody(response: HttpResponse, maxBytes: number, onProgress: (bytes: Uint8Array) => void): Promise<Uint8Array> {
  const body = new ByteWriter();
  for (let byteCount = 0; byteCount <= maxBytes; ) {
    onProgress(body.getBytes());
    const chunk = await response.readChunk();
    if (chunk === undefined) return body.getBytes();
    body.writeBytes(chunk);
    byteCount += chunk.length;
  }
  throw new ApiError(response.status, undefined, `the reply exceeds ${maxBytes} bytes`);
}

function buildApiError(response: HttpResponse, body: Uint8Array): ApiError {
  const { status } = response;
  const retryAfter = response.getHeader("Retry-After") ?? "";
  const retryAfterMs = Math.max(0, (/^\d+$/.test(retryAfter) ? 1000 * Number(retryAfter) : Date.parse(retryAfter) - Date.now()) || 0);
  if (!response.getHeader("Rampart-State")) {
    const code = PROXY_CODES[status];
    return new ApiError(status, code, code ? `${code}: a proxy has refused the request with HTTP status ${status}` : `HTTP status ${status} without a label`, retryAfterMs);
  }
  const { code, message, first_indexed_position: position } = parseReply(body);
  return new ApiError(status, String(code), String(message), retryAfterMs, response.getHeader("Rampart-State"), typeof position === "number" ? position : undefined);
}
