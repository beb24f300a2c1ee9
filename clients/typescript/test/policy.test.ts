// The rules of the failover policy for rates, page sizes and a shared uplink.

import assert from "node:assert/strict";
import type { IncomingMessage, RequestListener } from "node:http";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { sendRequest } from "../src/http.js";
import { Account, Client, Federation } from "../src/index.js";
import { log, readFeedUntil, readQueryNumber, repeatUntilClose, serveLog, startServers } from "./mock-servers.js";
import { startCluster, startHttpServer, submitEvent, TEST_OPTIONS } from "./support.js";
import { SyntheticLog } from "./synthetic-log.js";

const SUBMIT_OPTIONS = { timeoutMs: TEST_OPTIONS.timeout };
const account = new Account();
const signVotes = (federation: Federation, eventCount: number, expiryPosition: number) =>
  Array.from({ length: eventCount }, () => account.signEvent(federation, { kind: "vote", expiryPosition }));
const getContentLength = ({ headers }: IncomingMessage) => Number(headers["content-length"] ?? 0);

/** Starts a proxy to `url`. `onRequest` precedes each request, and may return another path. */
function startProxy(context: TestContext, url: string, onRequest: (request: IncomingMessage) => Promise<string> | undefined): Promise<string> {
  const relayRequest = async (request: IncomingMessage) => {
    const { method, headers: { accept = "*/*", "content-type": mediaType = "" } } = request;
    const body = method === "POST" ? Buffer.concat((await request.toArray()) as Buffer[]) : undefined;
    const reply = await fetch(url + ((await onRequest(request)) ?? request.url!), { method, headers: { accept, "content-type": mediaType }, body });
    return { status: reply.status, body: new Uint8Array(await reply.arrayBuffer()) };
  };
  return startHttpServer(context, (request, response) => {
    relayRequest(request).then(({ status, body }) => response.writeHead(status, { "Rampart-State": "current" }).end(body), () => response.destroy());
  });
}

test("a reply arrives at the minimum rate, and times out at half of it", TEST_OPTIONS, async (context) => {
  const readAtRate = async (bytesPerMs: number) => {
    const url = await startHttpServer(context, (_, response) => {
      const startTime = performance.now();
      let sentCount = 0;
      repeatUntilClose(response, () => {
        const dueCount = Math.floor((performance.now() - startTime) * bytesPerMs);
        response.write(Buffer.alloc(dueCount - sentCount));
        if ((sentCount = dueCount) >= 10_000) response.end();
      });
    });
    return sendRequest(url, { signal: context.signal, replyTimeoutMs: 2000 });
  };
  await Promise.all([readAtRate(1), assert.rejects(readAtRate(0.5), /no reply within/)]);
});

test("a slow page halves the next, and another server's stall does not", TEST_OPTIONS, async (context) => {
  const [largeLog, sizes] = [new SyntheticLog(7, 1000, 900), [] as number[]];
  const createServer = (servePage: RequestListener): RequestListener => (request, response) =>
    request.url === "/v1/checkpoint" ? response.writeHead(200, { "Rampart-State": "current" }).end(largeLog.buildCheckpointReply()) : servePage(request, response);
  const delayLargePage: RequestListener = (request, response) => {
    const [page, size] = [largeLog.buildRequestedPage(request), readQueryNumber(request, "max_bytes") >> 10];
    sizes.push(size);
    response.write(page.subarray(0, -1));
    setTimeout(() => response.end(page.subarray(-1)), size === 256 ? 3000 : 0);
  };
  const urls = await startServers(context, [createServer(delayLargePage), createServer((_, response) => response.write("x"))]);
  // The first verification would block the event loop during the transfer of a page.
  await readFeedUntil(new Client(largeLog.federation, await startServers(context, [largeLog.servePage.bind(largeLog)])), 1);
  await readFeedUntil(new Client(largeLog.federation, urls), 700);
  assert.deepEqual(sizes.slice(0, 5), [64, 128, 256, 128, 256]);
});

test("hedged bulk requests divide the size of the first", TEST_OPTIONS, async (context) => {
  const sizes: number[] = [];
  const recordSize: RequestListener = (request, response) => (request.method === "POST" ? sizes.push(getContentLength(request) >> 10) : serveLog(request, response));
  const client = new Client(log.federation, await startServers(context, [recordSize, recordSize, recordSize]));
  await client.submitEvents(signVotes(log.federation, 423, 9000), { timeoutMs: 4000 });
  assert.deepEqual(sizes, [47, 15, 15]);
});

test("a hedge doubles the open requests in steps", TEST_OPTIONS, async (context) => {
  const requestTimes: number[] = [];
  const recordTime: RequestListener = (request, response) => (request.method === "POST" ? requestTimes.push(performance.now()) : serveLog(request, response));
  const client = new Client(log.federation, await startServers(context, [recordTime, recordTime, recordTime]));
  const [events, startTime] = [signVotes(log.federation, 10, 9000), performance.now()];
  await client.submitEvents(events, { timeoutMs: 4000 });
  // The hedge delay and the upload take 1,000 ms each, and a step 100 ms. Timers can end 1 ms early.
  assert.ok(requestTimes[2]! - startTime >= 2095, `the third request started after ${requestTimes[2]! - startTime} ms`);
});

test("further witnesses get no upload, a large event is binary, and a filtered read leaves a server with short pages", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  await submitEvent(cluster, 0, "vote", "");
  const [federation, uploads] = [new Federation(cluster.genesisText), [[], []] as number[][]];
  const recordUpload = (index: number) => (request: IncomingMessage) => void (request.method === "POST" && uploads[index]!.push(getContentLength(request)));
  const urls = await Promise.all([0, 1].map((index) => startProxy(context, cluster.urls[index]!, recordUpload(index))));
  await new Client(federation, [cluster.urls[1]]).followFeed(1, { lastPosition: 1 }).next();
  const results = await new Client(federation, urls).submitEvents([...signVotes(federation, 200, 1), ...signVotes(federation, 200, 9000)], SUBMIT_OPTIONS);
  assert.deepEqual(results.map(({ outcome }) => outcome), results.map((_, index) => (index < 200 ? "expired" : "saved")));
  assert.deepEqual(uploads[1], []);

  const post = account.signEvent(federation, { kind: "post", body: new Uint8Array(16_000), expiryPosition: 9000 });
  assert.equal((await new Client(federation, [urls[0]!]).submitEvent(post, SUBMIT_OPTIONS)).outcome, "saved");
  assert.equal(uploads[0]!.at(-1), 16_116);

  let pageCount = 0;
  const shortenPage = ({ url }: IncomingMessage) => sleep(200, url!.replace(/limit=\d+/, "limit=1")).finally(() => pageCount++);
  const { entries } = await new Client(federation, [await startProxy(context, cluster.urls[0], shortenPage), cluster.urls[0]]).fetchEntries({ limit: 200 });
  assert.ok(entries.length === 200 && pageCount < 50, `${entries.length} entries, with ${pageCount} short pages`);
});
