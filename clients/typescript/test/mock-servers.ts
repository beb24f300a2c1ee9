// Mock servers, a mock clock and a feed reader for the fault tests.

import assert from "node:assert/strict";
import type { IncomingMessage, RequestListener, ServerResponse } from "node:http";
import type { TestContext } from "node:test";
import type { Client, FeedOptions } from "../src/index.js";
import { startHttpServer } from "./support.js";
import { SyntheticLog } from "./synthetic-log.js";

export const log = new SyntheticLog(7, 3000);

export const sendJson = (response: ServerResponse, status: number, json: object | string, state = "current") =>
  response.writeHead(status, { "Rampart-State": state }).end(typeof json === "string" ? json : JSON.stringify(json));
export const serveLog: RequestListener = (request, response) =>
  request.url === "/v1/checkpoint" ? sendJson(response, 200, log.buildCheckpointReply()) : log.servePage(request, response);
export const startServers = (context: TestContext, listeners: RequestListener[]) =>
  Promise.all(listeners.map((listener) => startHttpServer(context, listener)));
export const readQueryNumber = (request: IncomingMessage, name: string) => Number(new URL(request.url!, "http://127.0.0.1").searchParams.get(name));

/** Calls `callback` every 100 ms until `response` ends or closes. */
export function repeatUntilClose(response: ServerResponse, callback: () => void): void {
  const timer = setInterval(() => response.writableEnded || callback(), 100);
  response.on("close", () => clearInterval(timer));
}

/** Replaces `performance.now` by a clock of 100 ms ticks, which stops while this process gets no CPU time. Returns a function that stops it. */
export function installTickClock(context: TestContext): () => void {
  let timeMs = Math.floor(performance.now());
  context.mock.method(performance, "now", () => timeMs);
  const timer = setInterval(() => (timeMs += 100), 100);
  context.after(() => clearInterval(timer));
  return () => clearInterval(timer);
}

export async function readFeedUntil(client: Client, lastPosition: number, options?: FeedOptions): Promise<void> {
  let entryCount = 0;
  for await (const { position } of client.followFeed(1, options)) {
    assert.equal(position, ++entryCount);
    if (position === lastPosition) return;
  }
  assert.fail("the feed has ended");
}
