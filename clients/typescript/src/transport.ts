// HTTP requests with `node:http` on Node.js, and with `fetch` elsewhere. No redirect is followed.
// The `fetch` of Node.js decompresses any reply, and continues to do so after an abort.

import type { IncomingMessage } from "node:http";
import { nodeProcess } from "./bytes.js";

export interface HttpRequest {
  method?: string;
  headers?: Record<string, string>;
  body?: string;
}

export interface HttpResponse {
  status: number;
  getHeader(name: string): string | undefined;
  /** Resolves to undefined at the end of the body. */
  readChunk(): Promise<Uint8Array | undefined>;
}

const nodeHttp = nodeProcess?.getBuiltinModule?.("node:http");
const nodeHttps = nodeProcess?.getBuiltinModule?.("node:https");

/** Resolves when the headers have arrived. `signal` ends the request and the reading of its body. */
export async function openResponse(url: string, request: HttpRequest, signal: AbortSignal): Promise<HttpResponse> {
  const nodeModule = url.startsWith("https:") ? nodeHttps : nodeHttp;
  if (!nodeModule) return openFetchResponse(url, request, signal);
  const response = await new Promise<IncomingMessage>((resolve, reject) => {
    const headers = { ...request.headers, "Accept-Encoding": "identity" };
    const outgoing = nodeModule.request(url, { method: request.method, headers }, resolve);
    outgoing.on("error", reject).on("close", () => reject(new Error("the connection closed without a reply")));
    // The `signal` option would emit an error on a socket that may have returned to the pool.
    signal.addEventListener("abort", () => outgoing.destroy());
    outgoing.end(request.body);
  });
  const chunks = response[Symbol.asyncIterator]() as AsyncIterator<Uint8Array, undefined>;
  return {
    status: response.statusCode!,
    getHeader: (name) => response.headers[name.toLowerCase()]?.toString(),
    readChunk: async () => (await chunks.next()).value,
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
