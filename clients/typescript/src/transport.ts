// HTTP requests with `node:http` on Node.js, and with `fetch` elsewhere. No redirect is followed.
// The `fetch` of Node.js decompresses any reply, and continues to do so after an abort.

import type { LookupAddress } from "node:dns";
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
/** The time that a distant address gets for its TCP handshake. By default, Node.js cancels all but the last address after 250 ms. */
const DISTANT_ATTEMPT_TIMEOUT_MS = 4000;
/** The time by which the handshakes of a name's addresses may differ. A refused request waits that long for the probes, and a probe for the request. */
const PROBE_WAIT_MS = 300;

/** For each origin, an address whose handshake Node.js has cancelled too early. It is tried first, with `DISTANT_ATTEMPT_TIMEOUT_MS`. */
const distantAddresses = new Map<string, string>();
/** The open probes, by origin and address. */
const openProbes = new Map<string, Promise<boolean>>();
const nodeNet = nodeProcess?.getBuiltinModule?.("node:net");
const nodeHttp = nodeProcess?.getBuiltinModule?.("node:http");
const nodeHttps = nodeProcess?.getBuiltinModule?.("node:https");

/** Resolves when the headers have arrived. `signal` ends the request and the reading of its body. */
export async function openResponse(url: string, request: HttpRequest, signal: AbortSignal): Promise<HttpResponse> {
  const nodeModule = url.startsWith("https:") ? nodeHttps : nodeHttp;
  if (!nodeModule) return openFetchResponse(url, request, signal);
  const headers = { ...request.headers, "Accept-Encoding": "identity", "User-Agent": "rampart-client-typescript" };
  const { origin } = new URL(url);
  const distantAddress = distantAddresses.get(origin);
  const lookup: LookupFunction = (hostname, options, callback) => {
    const result = lookUpHost(hostname, options);
    request.onLookup?.(result);
    const computeRank = ({ address }: LookupAddress) => Number(address !== distantAddress);
    void result.then(([error, addresses, family]) => callback(error, Array.isArray(addresses) ? [...addresses].sort((left, right) => computeRank(left) - computeRank(right)) : addresses, family));
  };
  const options = { method: request.method, headers, lookup, autoSelectFamilyAttemptTimeout: distantAddress ? DISTANT_ATTEMPT_TIMEOUT_MS : undefined };
  const outgoing = nodeModule.request(url, options);
  /** The addresses whose handshakes Node.js has cancelled, while no byte of the request is sent. */
  let cancelledAddresses: string[] = [];
  outgoing.on("socket", (socket) => {
    if (!socket.connecting) return;
    socket.once("connect", () => (cancelledAddresses = []));
    // After a routing error, `distantAddress` is a guess, which the open probe of another address can correct.
    const replaceGuess = () => {
      const address = distantAddresses.get(origin);
      if (!socket.connecting || address === undefined || address === distantAddress) return;
      cancelledAddresses.push(address);
      outgoing.destroy();
    };
    for (const [key, probe] of distantAddress ? openProbes : []) {
      if (key.startsWith(`${origin} `)) void probe.then((isReachable) => isReachable && setTimeout(replaceGuess, PROBE_WAIT_MS).unref());
    }
    socket.on("connectionAttemptTimeout", (host, port) => {
      // An address that exceeds the longer timeout too is unreachable, and must not delay the others.
      if (distantAddress) return void (distantAddresses.get(origin) === distantAddress && distantAddresses.delete(origin));
      cancelledAddresses.push(host);
      // The next address has started with the probe, so it drops packets if it takes much longer.
      const restartRequest = () => cancelledAddresses.length > 0 && outgoing.destroy();
      void probeAddress(origin, host, port).then((isReachable) => isReachable && setTimeout(restartRequest, PROBE_WAIT_MS).unref());
    });
  });
  // The `signal` option would emit an error on a socket that may have returned to the pool.
  signal.addEventListener("abort", () => outgoing.destroy());
  return readNodeResponse(outgoing.end(request.body)).catch(async (error: unknown) => {
    // An address that connects but does not reply must not exclude the others.
    if (distantAddress && signal.reason instanceof TimeoutError) distantAddresses.delete(origin);
    if (cancelledAddresses.length === 0 || signal.aborted) throw error;
    if (isConnectionRefused(error)) {
      // After a blocked event loop, the timer runs before the completion of a probe.
      await new Promise((resolve) => setTimeout(() => setImmediate(resolve), PROBE_WAIT_MS));
      // The failure has another cause, so a cancelled address may be unreachable instead of distant.
      if (!distantAddresses.has(origin)) throw error;
    }
    if (!distantAddresses.has(origin)) distantAddresses.set(origin, cancelledAddresses[0]!);
    signal.throwIfAborted();
    return openResponse(url, request, signal);
  });
}

function isConnectionRefused(error: unknown): boolean {
  return error instanceof AggregateError && error.errors.some(({ code }: NodeJS.ErrnoException) => code === "ECONNREFUSED");
}

/** Resolves to whether `host` completes a handshake within `DISTANT_ATTEMPT_TIMEOUT_MS`, and then adds it to `distantAddresses`. */
function probeAddress(origin: string, host: string, port: number): Promise<boolean> {
  const key = `${origin} ${host}`;
  const connect = (resolve: (isReachable: boolean) => void) => {
    const socket = nodeNet!.connect({ host, port, timeout: DISTANT_ATTEMPT_TIMEOUT_MS }, () => (distantAddresses.set(origin, host), resolve(true))).unref();
    for (const eventName of ["connect", "timeout", "error"]) socket.on(eventName, () => socket.destroy());
    socket.on("close", () => (openProbes.delete(key), resolve(false)));
  };
  if (!openProbes.has(key)) openProbes.set(key, new Promise(connect));
  return openProbes.get(key)!;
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
