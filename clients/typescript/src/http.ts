// One request to one untrusted server.

import { ByteWriter } from "./bytes.js";
import { parseObject } from "./codec.js";
import { ApiError } from "./errors.js";

/** The time that a reply may take beyond its request's `wait_ms`. */
export const REPLY_TIMEOUT_MS = 5000;
/** The size limit of a reply. A binary page has at most 4 MiB of entries. */
const MAX_REPLY_BYTES = 8 << 20;

export interface Reply {
  status: number;
  isCurrent: boolean;
  body: Uint8Array;
}

/** Returns a successful reply. Throws an `ApiError` for any other, and what `fetch` throws. */
export async function sendRequest(url: string, timeoutMs: number, init: RequestInit = {}): Promise<Reply> {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(new Error(`no reply within ${timeoutMs} ms`)), timeoutMs);
  const forwardAbort = () => controller.abort(init.signal?.reason);
  init.signal?.addEventListener("abort", forwardAbort);
  try {
    init.signal?.throwIfAborted();
    // A lying server must not send the client to another host.
    const response = await fetch(url, { ...init, redirect: "error", signal: controller.signal });
    const body = await readBody(response);
    if (!response.ok) throw buildApiError(response, body);
    return { status: response.status, isCurrent: response.headers.get("Rampart-State") === "current", body };
  } finally {
    clearTimeout(timer);
    init.signal?.removeEventListener("abort", forwardAbort);
  }
}

/** Returns the fields of a JSON reply. */
export function parseReply(body: Uint8Array): Record<string, unknown> {
  return parseObject(JSON.parse(new TextDecoder().decode(body)), "reply");
}

async function readBody(response: Response): Promise<Uint8Array> {
  const reader = response.body?.getReader();
  const body = new ByteWriter();
  for (let byteCount = 0; byteCount <= MAX_REPLY_BYTES; ) {
    const chunk = (await reader?.read())?.value;
    if (chunk === undefined) return body.getBytes();
    body.writeBytes(chunk);
    byteCount += chunk.length;
  }
  await reader?.cancel();
  throw new ApiError(response.status, undefined, `the reply exceeds ${MAX_REPLY_BYTES} bytes`);
}

function buildApiError({ status, headers }: Response, body: Uint8Array): ApiError {
  // A proxy's error has no label, and does not tell whether the server got the request.
  if (!headers.has("Rampart-State")) return new ApiError(status, undefined, `HTTP status ${status} without a label`);
  const { code, message } = parseReply(body);
  return new ApiError(status, String(code), String(message), 1000 * (Number(headers.get("Retry-After")) || 0));
}
