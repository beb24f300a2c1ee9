// The feed at the sizes of a large, busy federation.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, verifyPage } from "../src/index.js";
import { readFeedUntil, sendJson } from "./mock-servers.js";
import { startHttpServer, TEST_OPTIONS } from "./support.js";
import { SyntheticLog } from "./synthetic-log.js";

const ENTRY_COUNT = 30_000;
const log = new SyntheticLog(400, ENTRY_COUNT);

test("a busy feed grows its pages, and lets other tasks run while it verifies and yields", TEST_OPTIONS, async (context) => {
  const limits: number[] = [];
  const url = await startHttpServer(context, (request, response) => limits.push(log.servePage(request, response)));
  // Each step and each entry reads the clock once, so this clock counts work instead of time.
  let [timeMs, lastTaskTimeMs, maxDelayMs] = [0, 0, 0];
  context.mock.method(performance, "now", () => (timeMs += 0.125));
  let task = setImmediate(function recordDelay() {
    [maxDelayMs, lastTaskTimeMs] = [Math.max(maxDelayMs, timeMs - lastTaskTimeMs), timeMs];
    task = setImmediate(recordDelay);
  });
  context.after(() => clearImmediate(task));

  let entryCount = 0;
  for await (const { position } of new Client(log.federation, [url]).followFeed(1, { onError: assert.ifError })) {
    assert.equal(position, ++entryCount);
    if (position === 1) assert.ok(timeMs > 0.125 * 267, "each signer's key is decoded in a step of its own");
    if (position === ENTRY_COUNT) break;
  }
  assert.deepEqual(limits.slice(0, 7), [64, 128, 256, 512, 1024, 2048, 2048].map((kibibytes) => kibibytes << 10));
  assert.ok(maxDelayMs <= 10, `a task waited for ${maxDelayMs / 0.125} steps`);
});

test("a large page fails if any part of it is altered", () => {
  const page = log.buildPage(12_345, 3000);
  assert.equal(verifyPage(log.federation, page, 12_345).length, 3000);
  const entryBytes = 161;
  for (const followingEntryCount of [0, 31, 32, 256, 1500, 2999]) {
    const offset = page.length - 1 - entryBytes * followingEntryCount;
    assert.throws(() => verifyPage(log.federation, page.with(offset, page[offset]! ^ 1), 12_345), { reason: "inclusion" });
  }
});

test("a server whose full pages arrive just before the hedge is raced by another", TEST_OPTIONS, async (context) => {
  const shortLog = new SyntheticLog(4, 4000);
  let isRaced = false;
  const startServer = (delayMs: number) =>
    startHttpServer(context, (request, response) => {
      if (request.url === "/v1/checkpoint") return sendJson(response, 200, shortLog.buildCheckpointReply());
      isRaced ||= delayMs === 0;
      // A slow body keeps the pages at their first size.
      response.setHeader("Rampart-State", "current").flushHeaders();
      setTimeout(() => response.end(shortLog.buildRequestedPage(request)), delayMs);
    });
  await readFeedUntil(new Client(shortLog.federation, [await startServer(650), await startServer(0)]), 4000);
  assert.ok(isRaced);
});
