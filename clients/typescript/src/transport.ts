// HTTP requests with `node:http` on Node.js, and with `fetch` elsewhere. No redirect is followed.
// The `fetch` of Node.js decompresses any reply, and continues to do so after an abort.

import type { ClientRequest, IncomingMessage } from "node:http";
import type { LookupFunction } from "node:net";
import { nodeProcess } from "./bytes.js";
import { lookUpHost } from "./lookup.js";

export interface HttpRequest {
  method?: string;
  headers?: Record<string, string>;
  body?: string;
  /** On Node.js, receives the DNS lookup of a new connection. */
  onLookup?: (lookup: Promise<unknown>) => void;
}

export interface HttpResponse {
  status: number;
  getHeader(name: string): string | undefined;
  /** Resolves to undefined at the end of the body. */
  readChunk(): Promise<Uint8Array | undefined>;
}

/** `node:http` parses any number of 1xx responses. */
const MAX_INTERIM_RESPONSE_COUNT = 8;
/** The limit on a reply's bytes outside its body. `node:http` skips any number of empty lines, and of zeros in a chunk size. */
const MAX_FRAMING_BYTES = 128 << 10;
/** The further framing bytes for each body byte. It excludes a long run of tiny chunks, each of which costs a callback. */
const MAX_FRAMING_RATIO = 1 / 16;
/** The time that each address of a distant origin gets for its TCP handshake. By default, Node.js cancels all but the last after 250 ms. */
const DISTANT_ATTEMPT_TIMEOUT_MS = 4000;

/** The origins to which a connection has failed after Node.js cancelled a handshake at its default timeout. */
const distantOrigins = new Set<string>();
const nodeHttp = nodeProcess?.getBuiltinModule?.("node:http");
const nodeHttps = nodeProcess?.getBuiltinModule?.("node:https");

/** Resolves when the headers have arrived. `signal` ends the request and the reading of its body. */
export async function openResponse(url: string, request: HttpRequest, signal: AbortSignal): Promise<HttpResponse> {
  const nodeModule = url.startsWith("https:") ? nodeHttps : nodeHttp;
  if (!nodeModule) return openFetchResponse(url, request, signal);
  const headers = { ...request.headers, "Accept-Encoding": "identity" };
  const lookup: LookupFunction = (hostname, options, callback) => {
    const result = lookUpHost(hostname, options);
    request.onLookup?.(result);
    void result.then((values) => callback(...values));
  };
  const { origin } = new URL(url);
  const isDistant = distantOrigins.has(origin);
  const options = { method: request.method, headers, lookup, autoSelectFamilyAttemptTimeout: isDistant ? DISTANT_ATTEMPT_TIMEOUT_MS : undefined };
  const outgoing = nodeModule.request(url, options);
  let needsLongerAttempts = false;
  outgoing.on("socket", (socket) => {
    if (!socket.connecting) return;
    // An address that exceeds the longer timeout too is unreachable, and must not delay the others.
    socket.once("connectionAttemptTimeout", () => (isDistant ? distantOrigins.delete(origin) : (needsLongerAttempts = true)));
    socket.once("connect", () => (needsLongerAttempts = false));
  });
  // The `signal` option would emit an error on a socket that may have returned to the pool.
  signal.addEventListener("abort", () => outgoing.destroy());
  return readNodeResponse(outgoing.end(request.body)).catch((error: unknown) => {
    if (!needsLongerAttempts) throw error;
    distantOrigins.add(origin);
    signal.throwIfAborted();
    return openResponse(url, request, signal);
  });
}

async function readNodeResponse(outgoing: ClientRequest): Promise<HttpResponse> {
  let [interimResponseCount, socketByteCount, consumedByteCount] = [0, 0, 0];
  let incoming: IncomingMessage | undefined;
  let limitError: Error | undefined;
  const rejectReply = (message: string) => {
    limitError ??= new Error(message);
    outgoing.destroy();
  };
  outgoing.on("information", () => {
    if (++interimResponseCount > MAX_INTERIM_RESPONSE_COUNT) rejectReply(`the reply exceeds ${MAX_INTERIM_RESPONSE_COUNT} interim responses`);
  });
  // This listener runs after that of the parser.
  const checkFraming = (data: Uint8Array) => {
    socketByteCount += data.length;
    const bodyByteCount = consumedByteCount + (incoming?.readableLength ?? 0);
    const maxBytes = MAX_FRAMING_BYTES + Math.floor(bodyByteCount * MAX_FRAMING_RATIO);
    if (socketByteCount - bodyByteCount > maxBytes) rejectReply(`the framing of the reply exceeds ${maxBytes} bytes`);
  };
  outgoing.on("socket", (socket) => {
    socket.on("data", checkFraming);
    outgoing.on("close", () => socket.off("data", checkFraming));
  });
  const throwCause = (error: unknown): never => {
    throw limitError ?? error;
  };
  const response = await new Promise<IncomingMessage>((resolve, reject) => {
    outgoing.on("response", (message) => resolve((incoming = message)));
    outgoing.on("error", reject).on("close", () => reject(new Error("the connection closed without a reply")));
  }).catch(throwCause);
  const chunks = response[Symbol.asyncIterator]() as AsyncIterator<Uint8Array, undefined>;
  return {
    status: response.statusCode!,
    getHeader: (name) => response.headers[name.toLowerCase()]?.toString(),
    readChunk: async () => {
      const { value: chunk } = await chunks.next().catch(throwCause);
      if (limitError) throw limitError;
      consumedByteCount += chunk?.length ?? 0;
      return chunk;
    },
  };
}

async function openFetchResponse(url: string, request: HttpRequest, signal: AbortSignal): Promise<HttpResponse> {
  // With a cache, Chromium runs the long polls of all tabs for one URL in sequence.
  const response = await fetch(url, { ...request, cache: "no-store", redirect: "manual", signal });
  const reader = response.body?.getReader();
  return {
    status: response.status,
    getHeader: (name) => response.headers.get(name) ?? undefined,
    readChunk: async () => (await reader?.read())?.value,
  };
}
