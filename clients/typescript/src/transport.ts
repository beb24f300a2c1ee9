// HTTP requests with `node:http` on Node.js, and with `fetch` elsewhere. No redirect is followed.
// The `fetch` of Node.js decompresses any reply, and continues to do so after an abort.

import type { ClientRequest, IncomingMessage } from "node:http";
import type { LookupFunction } from "node:net";
import { nodeProcess } from "./bytes.js";
import { lookUpHost } from "./lookup.js";

/** No byte has arrived within the timeout of a request. */
export class TimeoutError extends Error {}

export interface HttpRequest {
  method?: string;
  headers?: Record<string, string>;
  body?: string | Uint8Array<ArrayBuffer>;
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
/** The time that a refused request waits for the probes of its name's other addresses. */
const PROBE_WAIT_MS = 300;
/** The time after which a pending connection probes its cancelled addresses, so that the result precedes the reply timeout. */
const PROBE_DELAY_MS = 3000;

/** The origins whose connections use `DISTANT_ATTEMPT_TIMEOUT_MS`. */
const distantOrigins = new Set<string>();
/** The origin and address of each open probe. */
const openProbeKeys = new Set<string>();
const nodeNet = nodeProcess?.getBuiltinModule?.("node:net");
const nodeHttp = nodeProcess?.getBuiltinModule?.("node:http");
const nodeHttps = nodeProcess?.getBuiltinModule?.("node:https");

/** Resolves when the headers have arrived. `signal` ends the request and the reading of its body. */
export async function openResponse(url: string, request: HttpRequest, signal: AbortSignal): Promise<HttpResponse> {
  const nodeModule = url.startsWith("https:") ? nodeHttps : nodeHttp;
  if (!nodeModule) return openFetchResponse(url, request, signal);
  const headers = { ...request.headers, "Accept-Encoding": "identity", "User-Agent": "rampart-client-typescript" };
  const lookup: LookupFunction = (hostname, options, callback) => {
    const result = lookUpHost(hostname, options);
    request.onLookup?.(result);
    void result.then((values) => callback(...values));
  };
  const { origin } = new URL(url);
  const isDistant = distantOrigins.has(origin);
  const options = { method: request.method, headers, lookup, autoSelectFamilyAttemptTimeout: isDistant ? DISTANT_ATTEMPT_TIMEOUT_MS : undefined };
  const outgoing = nodeModule.request(url, options);
  let cancelledAttempts: { host: string; port: number }[] = [];
  const probeCancelledAddresses = () => cancelledAttempts.forEach(({ host, port }) => probeAddress(origin, host, port));
  outgoing.on("socket", (socket) => {
    if (!socket.connecting) return;
    // An address that exceeds the longer timeout too is unreachable, and must not delay the others.
    if (isDistant) socket.once("connectionAttemptTimeout", () => distantOrigins.delete(origin));
    else socket.on("connectionAttemptTimeout", (host, port) => cancelledAttempts.push({ host, port }));
    socket.once("connect", () => (cancelledAttempts = []));
    socket.once("connectionAttemptTimeout", () => setTimeout(() => socket.destroyed || probeCancelledAddresses(), PROBE_DELAY_MS).unref());
  });
  // The `signal` option would emit an error on a socket that may have returned to the pool.
  signal.addEventListener("abort", () => outgoing.destroy());
  return readNodeResponse(outgoing.end(request.body)).catch(async (error: unknown) => {
    // An address that connects but does not reply must not exclude the others.
    if (isDistant && signal.reason instanceof TimeoutError) distantOrigins.delete(origin);
    if (cancelledAttempts.length === 0) throw error;
    if (signal.aborted || isConnectionRefused(error)) {
      // The failure has another cause, so a cancelled address may be unreachable instead of distant.
      probeCancelledAddresses();
      signal.throwIfAborted();
      // After a blocked event loop, the timer runs before the completion of a probe.
      await new Promise((resolve) => setTimeout(() => setImmediate(resolve), PROBE_WAIT_MS));
      if (!distantOrigins.has(origin)) throw error;
    }
    distantOrigins.add(origin);
    signal.throwIfAborted();
    return openResponse(url, request, signal);
  });
}

function isConnectionRefused(error: unknown): boolean {
  return error instanceof AggregateError && error.errors.some(({ code }: NodeJS.ErrnoException) => code === "ECONNREFUSED");
}

/** Adds `origin` to `distantOrigins` if `host` completes a handshake within `DISTANT_ATTEMPT_TIMEOUT_MS`. */
function probeAddress(origin: string, host: string, port: number): void {
  const key = `${origin} ${host}`;
  if (openProbeKeys.has(key)) return;
  openProbeKeys.add(key);
  const socket = nodeNet!.connect({ host, port, timeout: DISTANT_ATTEMPT_TIMEOUT_MS }, () => distantOrigins.add(origin));
  for (const eventName of ["connect", "timeout", "error"]) socket.on(eventName, () => socket.destroy());
  socket.on("close", () => openProbeKeys.delete(key));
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
