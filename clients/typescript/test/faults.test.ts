// The client against mock servers that are frozen, slow or lying. Assertions count requests instead of time where they can.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { RequestListener, ServerResponse } from "node:http";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { gzipSync } from "node:zlib";
import { sendRequest } from "../src/http.js";
import { Account, Client, type EventEntry, Federation, type FeedOptions, type Receipt } from "../src/index.js";
import { timeSlicer } from "../src/steps.js";
import { computeHedgeSize } from "../src/submission.js";
import { REPOSITORY_DIRECTORY, startHttpServer, TEST_OPTIONS } from "./support.js";
import { SyntheticLog } from "./synthetic-log.js";

const readVectors = (name: string): unknown => JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, "docs/vectors", name), "utf8"));
const federation = new Federation(readVectors("genesis.json"));
const { receipt } = (readVectors("receipts.json") as { valid: { receipt: Receipt<EventEntry> }[] }).valid.find(
  (vector) => "event" in vector.receipt.entry,
)!;
const { event } = receipt.entry;
const log = new SyntheticLog(7, 3000);
const LONG_TIMEOUT = { timeoutMs: TEST_OPTIONS.timeout / 2 };

const sendJson = (response: ServerResponse, status: number, json: object | string, state = "current") =>
  response.writeHead(status, { "Rampart-State": state }).end(typeof json === "string" ? json : JSON.stringify(json));
const serveReceipt: RequestListener = (_, response) => sendJson(response, 200, { receipt });
const serveLog: RequestListener = (request, response) =>
  request.url === "/v1/checkpoint" ? sendJson(response, 200, log.buildCheckpointReply()) : log.servePage(request, response);
const startServers = (context: TestContext, listeners: RequestListener[]) =>
  Promise.all(listeners.map((listener) => startHttpServer(context, listener)));
const signVote = (client: Client) => client.signEvent(new Account(), { kind: "vote" });

/** Returns a server that answers every submission with 410, and proves the log of `receipt`. */
function createExpiryLiar(serverIndex: number): RequestListener {
  return (request, response) => {
    if (request.method === "POST") sendJson(response, 410, { code: "expired" });
    else sendJson(response, 200, { federation_id: federation.id, server_index: serverIndex, certificate: receipt.certificate });
  };
}

async function readFeedUntil(client: Client, lastPosition: number, options?: FeedOptions): Promise<void> {
  let entryCount = 0;
  for await (const { position } of client.followFeed(1, options)) {
    assert.equal(position, ++entryCount);
    if (position === lastPosition) return;
  }
  assert.fail("the feed has ended");
}

test("a stalled body times out and can be aborted after a garbage collection", TEST_OPTIONS, async (context) => {
  setFlagsFromString("--expose-gc");
  const timer = setInterval(runInNewContext("gc") as () => void, 200);
  context.after(() => clearInterval(timer));
  const url = await startHttpServer(context, (_, response) => response.write("{"));
  const feed = new Client(federation, [url]).followFeed(1, { signal: AbortSignal.timeout(1000) });
  const [, { done }] = await Promise.all([
    assert.rejects(sendRequest(url, { signal: new AbortController().signal }), /no reply within 5000 ms/),
    feed.next(),
  ]);
  assert.equal(done, true);
});

test("replies are not decompressed or redirected, and JSON has a small limit", TEST_OPTIONS, async (context) => {
  const compressed = gzipSync("{}");
  const url = await startHttpServer(context, (request, response) => {
    if (request.url === "/gzip") response.setHeader("Content-Encoding", "gzip").end(compressed);
    else if (request.url === "/redirect") response.writeHead(307, { Location: "/gzip" }).end();
    else sendJson(response, request.url === "/error" ? 500 : 200, "[".repeat(70_000));
  });
  const { signal } = new AbortController();
  assert.deepEqual(Buffer.from((await sendRequest(`${url}/gzip`, { signal })).body), compressed);
  await assert.rejects(sendRequest(`${url}/redirect`, { signal }), /HTTP status 307/);
  await assert.rejects(sendRequest(`${url}/error`, { signal, maxBytes: 1 << 20 }), /exceeds 65536 bytes/);
  await assert.rejects(signVote(new Client(federation, [url])), /exceeds 65536 bytes/);
});

test("a page arrives over a link that needs longer than the request timeout", TEST_OPTIONS, async (context) => {
  const page = log.buildPage(1, 1000);
  const url = await startHttpServer(context, (_, response) => {
    let offset = 0;
    const timer = setInterval(() => {
      response.write(page.subarray(offset, (offset += Math.ceil(page.length / 80))));
      if (offset >= page.length) response.end();
    }, 100);
    response.on("close", () => clearInterval(timer));
  });
  await readFeedUntil(new Client(log.federation, [url]), 1000, { onError: assert.ifError });
});

test("a feed skips frozen servers after the first, without asking them for a page", TEST_OPTIONS, async (context) => {
  let pageRequestCount = 0;
  const countPageRequest: RequestListener = (request) => (pageRequestCount += Number(request.url!.startsWith("/v1/entries")));
  await readFeedUntil(new Client(log.federation, await startServers(context, [countPageRequest, countPageRequest, serveLog])), 3000);
  assert.equal(pageRequestCount, 1);
});

test("a feed leaves a server that trickles true entries or claims to have none", TEST_OPTIONS, async (context) => {
  const readPastLiar = async (entryCount: number) => {
    let liarRequestCount = 0;
    const trickleEntries: RequestListener = (request, response) => {
      const position = Number(new URL(request.url!, "http://127.0.0.1").searchParams.get("from"));
      if (position === 0) return response.destroy();
      liarRequestCount++;
      setTimeout(() => response.setHeader("Rampart-State", "current").end(log.buildPage(position, entryCount)), 500);
    };
    await readFeedUntil(new Client(log.federation, await startServers(context, [trickleEntries, serveLog])), 3000);
    assert.ok(liarRequestCount < 40, `the liar got ${liarRequestCount} requests`);
  };
  await Promise.all([0, 1].map(readPastLiar));
});

test("servers that prove entries and withhold them delay a feed once in all", TEST_OPTIONS, async (context) => {
  const requestTimes: number[] = [];
  const withholdPages: RequestListener = (request, response) =>
    request.url === "/v1/checkpoint" ? serveLog(request, response) : undefined;
  const recordRequest = (listener: RequestListener): RequestListener => (request, response) => {
    if (request.url !== "/v1/checkpoint") requestTimes.push(performance.now());
    listener(request, response);
  };
  // The honest server has no checkpoint until both liars have a page request, so the order of the replies is fixed.
  const serveLast: RequestListener = (request, response) => (requestTimes.length < 2 ? response.destroy() : serveLog(request, response));
  const urls = await startServers(context, [withholdPages, withholdPages, serveLast].map(recordRequest));
  await readFeedUntil(new Client(log.federation, urls), 1);
  const checkDelay = () => assert.ok(requestTimes[2]! - requestTimes[1]! < 100, "known issue clients/07: each liar adds a delay");
  assert.throws(checkDelay, /known issue clients\/07/);
});

test("a submission passes frozen servers, and the next one starts at the server that saved it", TEST_OPTIONS, async (context) => {
  let frozenRequestCount = 0;
  const client = new Client(federation, await startServers(context, [() => frozenRequestCount++, serveReceipt]));
  for (let index = 0; index < 2; index++) assert.equal((await client.submitEvent(event, LONG_TIMEOUT)).outcome, "saved");
  assert.equal(frozenRequestCount, 1);
});

test("a submission asks f further servers after one delay", () => {
  for (let faultyCount = 1; faultyCount <= 8; faultyCount++) assert.equal(computeHedgeSize(1, faultyCount), faultyCount);
  const checkSize = () => assert.equal(computeHedgeSize(1, 133), 133, "known issue clients/18: 133 frozen servers add 3 delays");
  assert.throws(checkSize, /known issue clients\/18/);
});

test("one liar with two URLs cannot prove an expiry", TEST_OPTIONS, async (context) => {
  const [firstUrl, secondUrl, invalidUrl, honestUrl] = await startServers(context, [
    ...[2, 3, 999].map((serverIndex) => createExpiryLiar(serverIndex)),
    serveReceipt,
  ]);
  const submitTo = async (expiryPosition: number, ...urls: string[]) => {
    const vote = new Account().signEvent(federation, { kind: "vote", expiryPosition });
    return (await new Client(federation, urls).submitEvent(vote, LONG_TIMEOUT)).outcome;
  };
  const logSize = receipt.certificate.checkpoint.log_size;
  assert.equal(await submitTo(logSize, firstUrl!, secondUrl!), "expired");
  assert.equal(await submitTo(logSize + 1, firstUrl!, secondUrl!), "refused");
  assert.equal(await submitTo(logSize, firstUrl!, invalidUrl!), "refused");
  assert.equal((await new Client(federation, [firstUrl!, secondUrl!, honestUrl!]).submitEvent(event, LONG_TIMEOUT)).outcome, "saved");
});

test("one liar with two URLs cannot report an expiry while no honest server replies", TEST_OPTIONS, async (context) => {
  const urls = await startServers(context, [2, 3].map(createExpiryLiar));
  const vote = new Account().signEvent(federation, { kind: "vote", expiryPosition: receipt.certificate.checkpoint.log_size });
  const { outcome } = await new Client(federation, urls).submitEvent(vote, LONG_TIMEOUT);
  assert.throws(() => assert.notEqual(outcome, "expired", "known issue client-03: server_index has no proof"), /known issue client-03/);
});

test("the timeout of a submission also ends the check of an expiry", TEST_OPTIONS, async (context) => {
  // The status arrives byte by byte for ever, so only `timeoutMs` can end the call.
  const url = await startHttpServer(context, (request, response) => {
    if (request.method === "POST") return sendJson(response, 410, { code: "expired" });
    const timer = setInterval(() => response.write(" "), 100);
    response.on("close", () => clearInterval(timer));
  });
  assert.match((await new Client(federation, [url]).submitEvent(event, { timeoutMs: 500 })).outcome, /^(refused|unknown)$/);
});

test("signing needs a current server, and does not take any 404 for an empty log", TEST_OPTIONS, async (context) => {
  const [wrongPathUrl, laggingUrl] = await startServers(context, [
    (_, response) => sendJson(response, 404, { code: "not_found" }),
    (_, response) => sendJson(response, 200, log.buildCheckpointReply(), "catching_up"),
  ]);
  await assert.rejects(signVote(new Client(log.federation, [wrongPathUrl!])), /no current server/);
  await assert.rejects(signVote(new Client(log.federation, [laggingUrl!])), /not in state current/);
});

test("signing waits for a distant server, and never uses a lower position than before", TEST_OPTIONS, async (context) => {
  const oldReply = new SyntheticLog(7, 1).buildCheckpointReply();
  let isHonestServerDown = false;
  const urls = await startServers(context, [
    (request, response) => (isHonestServerDown ? response.destroy() : setTimeout(() => serveLog(request, response), 1500)),
    (_, response) => sendJson(response, 200, oldReply),
  ]);
  const client = new Client(log.federation, urls);
  const expectedPosition = 3000 + log.federation.genesis.parameters.replay_window / 2;
  assert.equal((await signVote(client)).expiry_position, expectedPosition);
  isHonestServerDown = true;
  assert.equal((await signVote(client)).expiry_position, expectedPosition);
});

test("concurrent calls share one checkpoint request and one check of a certificate", TEST_OPTIONS, async (context) => {
  let checkpointRequestCount = 0;
  const url = await startHttpServer(context, (request, response) => {
    if (request.method === "POST") return serveReceipt(request, response);
    checkpointRequestCount++;
    sendJson(response, 200, { certificate: receipt.certificate });
  });
  const uncachedFederation = new Federation(readVectors("genesis.json"));
  const signatureCheck = context.mock.method(uncachedFederation as unknown as { checkSignature(): unknown }, "checkSignature");
  const client = new Client(uncachedFederation, [url]);
  await Promise.all(Array.from({ length: 30 }, () => signVote(client)));
  const results = await Promise.all(Array.from({ length: 30 }, () => client.submitEvent(event, LONG_TIMEOUT)));
  assert.ok(results.every(({ outcome }) => outcome === "saved"));
  assert.deepEqual([checkpointRequestCount, signatureCheck.mock.callCount()], [1, 1]);
});

test("concurrent computations share one time slice in each turn of the event loop", TEST_OPTIONS, async (context) => {
  let [stepCount, maxStepCount] = [0, 0];
  let task = setImmediate(function resetStepCount() {
    [stepCount, task] = [0, setImmediate(resetStepCount)];
  });
  context.after(() => clearImmediate(task));
  const runLongStep = () => {
    for (const deadline = performance.now() + 6; performance.now() < deadline; );
    maxStepCount = Math.max(maxStepCount, ++stepCount);
  };
  await Promise.all(Array.from({ length: 30 }, () => timeSlicer.runStep(runLongStep)));
  assert.ok(maxStepCount <= 2, `${maxStepCount} long steps ran in one turn`);
});
