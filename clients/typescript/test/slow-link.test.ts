// The feed over slow links. These tests mostly wait, so they run in parallel with `faults.test.ts`.

import assert from "node:assert/strict";
import type { RequestListener, ServerResponse } from "node:http";
import { test, type TestContext } from "node:test";
import { Client } from "../src/index.js";
import { installTickClock, log, readFeedUntil, repeatUntilClose, startServers } from "./mock-servers.js";
import { startHttpServer, TEST_OPTIONS } from "./support.js";
import { SyntheticLog } from "./synthetic-log.js";

const largeEntryLog = new SyntheticLog(25, 250, 16 << 10);

test("a page arrives over a link that needs longer than the request timeout", TEST_OPTIONS, async (context) => {
  installTickClock(context);
  // At this constant rate, the first page takes 20 s, against 17 s for the long poll and the request timeout together.
  const chunkBytes = Math.ceil(log.buildPage(1, 408).length / 200);
  const readAtConstantRate = async (hasContentLength: boolean) => {
    let requestCount = 0;
    const url = await startHttpServer(context, (request, response) => {
      requestCount++;
      const page = log.buildRequestedPage(request);
      if (hasContentLength) response.setHeader("Content-Length", page.length);
      let offset = 0;
      repeatUntilClose(response, () => {
        response.write(page.subarray(offset, (offset += chunkBytes)));
        if (offset >= page.length) response.end();
      });
    });
    await readFeedUntil(new Client(log.federation, [url]), 408, { lastPosition: 408, onError: assert.ifError });
    assert.equal(requestCount, 1);
  };
  await Promise.all([true, false].map(readAtConstantRate));
});

test("a single entry arrives over a link that needs longer than the request timeout", TEST_OPTIONS, async (context) => {
  const url = await startHttpServer(context, (request, response) => {
    const page = largeEntryLog.buildPage(1, 1);
    // Every page takes 24 s, against 17 s for the long poll and the request timeout together.
    const chunkCount = 240;
    const getOffset = (index: number) => Math.ceil((index * page.length) / chunkCount);
    let chunkIndex = 0;
    const timer = setInterval(() => {
      response.write(page.subarray(getOffset(chunkIndex), getOffset(++chunkIndex)));
      if (chunkIndex === chunkCount) response.end();
    }, 100);
    response.on("close", () => clearInterval(timer));
  });
  await readFeedUntil(new Client(largeEntryLog.federation, [url]), 1, { onError: assert.ifError });
});

/** Returns how many of the largest entries, up to 10, arrive in the first `maxKibibytes` of a link that sends 1 KiB every `intervalMs`. */
async function readOverSharedLink(context: TestContext, serverCount: number, intervalMs: number, maxKibibytes: number): Promise<number> {
  const transfers: { response: ServerResponse; remainder: Buffer }[] = [];
  const controller = new AbortController();
  let [chunkCount, entryCount] = [0, 0];
  // The open replies take turns.
  const timer = setInterval(() => {
    let transfer = transfers.shift();
    while (transfer?.response.destroyed) transfer = transfers.shift();
    if (!transfer) return;
    const { response, remainder } = transfer;
    response.write(remainder.subarray(0, 1024));
    if (remainder.length > 1024) transfers.push({ response, remainder: remainder.subarray(1024) });
    else response.end();
    if (++chunkCount > maxKibibytes) controller.abort();
  }, intervalMs);
  context.after(() => clearInterval(timer));
  const queueReply: RequestListener = (request, response) => {
    const reply = request.url === "/v1/checkpoint" ? largeEntryLog.buildCheckpointReply() : largeEntryLog.buildRequestedPage(request);
    transfers.push({ response: response.setHeader("Rampart-State", "current"), remainder: Buffer.from(reply) });
  };
  const urls = await startServers(context, Array<RequestListener>(serverCount).fill(queueReply));
  for await (const { position } of new Client(largeEntryLog.federation, urls).followFeed(1, { signal: controller.signal })) {
    assert.equal(position, ++entryCount);
    if (entryCount === 10) break;
  }
  return entryCount;
}

test("a feed of the largest entries fits its pages to a link that all servers share", TEST_OPTIONS, async (context) => {
  const entryCounts = await Promise.all([1, 2, 9].map((serverCount) => readOverSharedLink(context, serverCount, 20, 1024)));
  assert.deepEqual(entryCounts, [10, 10, 10]);
});

test("a feed of the largest entries from 9 servers gets a ninth of a link at the minimum rate", TEST_OPTIONS, async (context) => {
  // 1 KiB in 114 ms is 72 kbit/s. The budget holds 9 checkpoints, and 9 copies of 4 entries with their proofs.
  const entryCount = await readOverSharedLink(context, 9, 114, 9 + 9 * 4 * 17);
  assert.ok(entryCount >= 4, `${entryCount} entries have arrived`);
});

test("a feed of the largest entries from 9 servers makes progress at 32 kbit/s", TEST_OPTIONS, async (context) => {
  const entryCount = await readOverSharedLink(context, 9, 250, 64);
  assert.ok(entryCount > 0, "hedged requests fill the link");
});

test("a feed works on a link on which the headers need 8 s", TEST_OPTIONS, async (context) => {
  const url = await startHttpServer(context, (request, response) => setTimeout(() => log.servePage(request, response), 8000));
  const controller = new AbortController();
  let errorCount = 0;
  const onError = () => ++errorCount === 2 && controller.abort();
  const { done } = await new Client(log.federation, [url]).followFeed(1, { signal: controller.signal, onError }).next();
  controller.abort();
  assert.equal(done, false);
});
