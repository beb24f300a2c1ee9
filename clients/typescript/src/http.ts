// One request to one untrusted server.

import { ByteWriter } from "./bytes.js";
import { parseObject } from "./codec.js";
import { ApiError } from "./errors.js";
import { type HttpRequest, type HttpResponse, openResponse } from "./transport.js";

/** The time that a server may send nothing, beyond its request's `wait_ms`. */
export const REPLY_TIMEOUT_MS = 5000;
/** The size limit of JSON replies, which are parsed in one step. The largest receipt has about 40 KB. */
export const MAX_JSON_BYTES = 64 << 10;

/** No byte has arrived within the timeout of a request. */
export class TimeoutError extends Error {}

export interface RequestOptions extends HttpRequest {
  /** Limits the total duration: the request itself only times out when no byte arrives. */
  signal: AbortSignal;
  /** The `wait_ms` of the URL. */
  waitMs?: number;
  /** The time that the server may send nothing, beyond `waitMs`. */
  replyTimeoutMs?: number;
  /** The interval at which a request without headers is sent again. The original stays open. */
  copyIntervalMs?: number;
  /** The size limit of a successful reply. */
  maxBytes?: number;
  onHeaders?: () => void;
  /** Reports the body so far, and the unverified `Content-Length`. */
  onBodyProgress?: (bytes: Uint8Array, contentLength?: number) => void;
}

export interface Reply {
  status: number;
  isCurrent: boolean;
  body: Uint8Array;
}

/** Returns a successful reply. Throws an `ApiError` for any other, and the errors of the connection. */
export async function sendRequest(url: string, options: RequestOptions): Promise<Reply> {
  const { signal, waitMs = 0, replyTimeoutMs = REPLY_TIMEOUT_MS, copyIntervalMs, maxBytes = MAX_JSON_BYTES, onHeaders, onBodyProgress, ...request } = options;
  signal.throwIfAborted();
  const controller = new AbortController();
  let timer: ReturnType<typeof setTimeout> | undefined;
  const restartTimer = (timeoutMs: number) => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(new TimeoutError(`no reply within ${timeoutMs} ms`)), timeoutMs);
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
    const response = await openFirstResponse(url, { ...request, onLookup }, controller.signal, copyIntervalMs);
    onHeaders?.();
    const isSuccess = response.status >= 200 && response.status < 300;
    const contentLength = Number(response.getHeader("Content-Length")) || undefined;
    const body = await readBody(response, isSuccess ? maxBytes : MAX_JSON_BYTES, (bytes) => {
      restartTimer(replyTimeoutMs);
      onBodyProgress?.(bytes, contentLength);
    });
    if (!isSuccess) throw buildApiError(response, body);
    return { status: response.status, isCurrent: response.getHeader("Rampart-State") === "current", body };
  } catch (error) {
    controller.abort(error);
    throw controller.signal.reason;
  } finally {
    clearTimeout(timer);
    signal.removeEventListener("abort", forwardAbort);
  }
}

/** Returns the response to `request`, or an earlier one with status 200 to a copy. Each copy cancels the previous one. */
async function openFirstResponse(url: string, request: HttpRequest, signal: AbortSignal, copyIntervalMs?: number): Promise<HttpResponse> {
  if (copyIntervalMs === undefined) return openResponse(url, request, signal);
  const controllers = new Set<AbortController>();
  const abortRequests = (exception?: AbortController) => controllers.forEach((controller) => controller === exception || controller.abort());
  signal.addEventListener("abort", () => abortRequests());
  const openRequest = async (options: HttpRequest, controller: AbortController) => {
    controllers.add(controller);
    return { controller, response: await openResponse(url, options, controller.signal) };
  };
  let timer: ReturnType<typeof setTimeout> | undefined;
  const { controller, response } = await new Promise<Awaited<ReturnType<typeof openRequest>>>((resolve, reject) => {
    let copyController: AbortController | undefined;
    const sendCopy = () => {
      copyController?.abort();
      copyController = new AbortController();
      // Neither the DNS lookup of a copy nor its failure affects the original.
      openRequest({ ...request, onLookup: undefined }, copyController).then(
        (copy) => copy.response.status === 200 && resolve(copy),
        () => undefined,
      );
      timer = setTimeout(sendCopy, copyIntervalMs);
    };
    timer = setTimeout(sendCopy, copyIntervalMs);
    openRequest(request, new AbortController()).then(resolve, reject);
  }).finally(() => clearTimeout(timer));
  abortRequests(controller);
  return response;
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
  // A proxy's error has no label, and does not tell whether the server got the request.
  if (!response.getHeader("Rampart-State")) return new ApiError(status, undefined, `HTTP status ${status} without a label`);
  const { code, message } = parseReply(body);
  return new ApiError(status, String(code), String(message), 1000 * (Number(response.getHeader("Retry-After")) || 0));
}
