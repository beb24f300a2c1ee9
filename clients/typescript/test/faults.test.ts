// The client against mock servers that are frozen, slow or lying. Assertions count requests instead of time where they can.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { RequestListener } from "node:http";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { gzipSync } from "node:zlib";
import { ed25519 } from "@noble/curves/ed25519.js";
import { sendRequest } from "../src/http.js";
import { Account, Client, type EventEntry, Federation, type Genesis, type Receipt } from "../src/index.js";
import { timeSlicer } from "../src/steps.js";
import { computeHedgeSize } from "../src/submission.js";
import { installTickClock, log, readFeedUntil, readQueryNumber, repeatUntilClose, sendJson, serveLog, startServers } from "./mock-servers.js";
import { REPOSITORY_DIRECTORY, startHttpServer, TEST_OPTIONS } from "./support.js";
import { SyntheticLog } from "./synthetic-log.js";

const readVectors = (name: string): unknown => JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, "docs/vectors", name), "utf8"));
const federation = new Federation(readVectors("genesis.json"));
const { receipt } = (readVectors("receipts.json") as { valid: { receipt: Receipt<EventEntry> }[] }).valid.find(
  (vector) => "event" in vector.receipt.entry,
)!;
const { event } = receipt.entry;
const LONG_TIMEOUT = { timeoutMs: TEST_OPTIONS.timeout / 2 };

const serveReceipt: RequestListener = (_, response) => sendJson(response, 200, { receipt });
const signVote = (client: Client) => client.signEvent(new Account(), { kind: "vote" });

/** Returns a server that answers every submission with 410, and proves the log of `receipt`. */
function createExpiryLiar(serverIndex: number): RequestListener {
  return (request, response) => {
    if (request.method === "POST") sendJson(response, 410, { code: "expired" });
    else sendJson(response, 200, { federation_id: federation.id, server_index: serverIndex, certificate: receipt.certificate });
  };
}

/** In this federation, each byte of the secret identity key of server `i` is `i`. */
const signerFederation = new Federation({
  ...federation.genesis,
  servers: federation.genesis.servers.slice(0, 4).map((server, index) => {
    return { ...server, identity_key: Buffer.from(ed25519.getPublicKey(Buffer.alloc(32, index))).toString("hex") };
  }),
} satisfies Genesis);

/** Returns a server that answers every submission with 410, and signs the absence from a log of `logSize`. `fields` override its statement. */
function createExpirySigner(signerIndex: number, logSize: number, fields: object = {}, otherId?: string): RequestListener {
  return (request, response) => {
    if (request.method === "POST") return sendJson(response, 410, { code: "expired" });
    const id = otherId ?? request.url!.split("?ids=")[1]!;
    const content = [Buffer.alloc(8), Buffer.from(BigUint64Array.of(BigInt(logSize)).buffer), Buffer.from(`01000000${id}`, "hex")];
    const message = Buffer.concat([Buffer.from("\x12rampart/absence/v1"), Buffer.from(signerFederation.id, "hex"), ...content]);
    const signature = Buffer.from(ed25519.sign(message, Buffer.alloc(32, signerIndex))).toString("hex");
    sendJson(response, 200, { server_index: signerIndex, log_size: logSize, signature, ...fields });
  };
}

async function submitToSigners(context: TestContext, listeners: RequestListener[]): Promise<string> {
  const vote = new Account().signEvent(signerFederation, { kind: "vote", expiryPosition: 5 });
  return (await new Client(signerFederation, await startServers(context, listeners)).submitEvent(vote, LONG_TIMEOUT)).outcome;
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

test("interim responses and framing bytes have limits", TEST_OPTIONS, async (context) => {
  const interimResponse = "HTTP/1.1 102 Processing\r\n\r\n";
  const headers = "HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n";
  const fetchRawReply = async (prefix: string) => {
    const url = await startHttpServer(context, ({ socket }) => socket.end(`${prefix}0\r\n\r\n`));
    return sendRequest(url, { signal: new AbortController().signal, maxBytes: 8 << 20 });
  };
  const { body } = await fetchRawReply(interimResponse.repeat(2) + headers + `80\r\n${"x".repeat(128)}\r\n`.repeat(50_000));
  assert.equal(body.length, 128 * 50_000);
  await assert.rejects(fetchRawReply(interimResponse.repeat(100) + headers), /interim responses/);
  await assert.rejects(fetchRawReply("\r\n".repeat(1 << 20) + headers), /framing/);
  await assert.rejects(fetchRawReply(headers + "0".repeat(1 << 20)), /framing/);
  await assert.rejects(fetchRawReply(headers + "1\r\nx\r\n".repeat(1 << 18)), /framing/);
});

test("a probe restarts only one slow page request of a server whose checkpoints are fast", TEST_OPTIONS, async (context) => {
  const controller = new AbortController();
  let pageRequestCount = 0;
  // The first request times out, a probe restarts the second, and the third must complete.
  const url = await startHttpServer(context, (request, response) => {
    if (request.url === "/v1/checkpoint") return serveLog(request, response);
    if (++pageRequestCount === 3) setTimeout(() => log.servePage(request, response), 13_000);
    if (pageRequestCount > 3) controller.abort();
  });
  await readFeedUntil(new Client(log.federation, [url]), 1, { signal: controller.signal });
});

test("a feed repeats a restarted page request that is lost too, before its raised timeout", TEST_OPTIONS, async (context) => {
  const controller = new AbortController();
  let [pageRequestCount, probeCount] = [0, 0];
  // The first request times out, a probe restarts the second, and the third is lost too.
  const url = await startHttpServer(context, (request, response) => {
    if (request.url === "/v1/checkpoint" && ++probeCount === 20) controller.abort();
    if (request.url === "/v1/checkpoint" || ++pageRequestCount > 3) serveLog(request, response);
  });
  // The clock and the default page timeout run 20 times faster. Raised timeouts never fire.
  const [startTimer, readClock] = [setTimeout, performance.now.bind(performance)];
  const startTime = readClock();
  context.mock.method(performance, "now", () => startTime + 20 * (readClock() - startTime));
  // A slice would leave later tests a deadline from that clock.
  context.mock.method(timeSlicer, "isSliceOver", () => false);
  context.mock.method(globalThis, "setTimeout", (callback: () => void, delayMs: number) =>
    startTimer(delayMs > 7000 ? () => undefined : callback, delayMs === 7000 ? delayMs / 20 : delayMs),
  );
  const { done } = await new Client(log.federation, [url]).followFeed(1, { signal: controller.signal }).next();
  controller.abort();
  assert.throws(() => assert.ok(!done, "known issue lead-06: the third request waits for its timeout"), /known issue lead-06/);
});

test("servers that stall their bodies at the end of the log do not raise the feed's timeouts", TEST_OPTIONS, async (context) => {
  const [oldLog, newLog] = [new SyntheticLog(13, 1), new SyntheticLog(13, 2)];
  const limits: number[] = [];
  let [currentLog, tickCount] = [oldLog, 0];
  // Unlike the clock, the ticks stop while this process gets no CPU time.
  const timer = setInterval(() => (tickCount += Number(currentLog === newLog)), 100);
  context.after(() => clearInterval(timer));
  const createServer = (isLiar: boolean): RequestListener => (request, response) => {
    if (request.url === "/v1/checkpoint") return sendJson(response, 200, currentLog.buildCheckpointReply());
    if (!isLiar) return newLog.servePage(request, response);
    response.flushHeaders();
    limits.push(Number(new URL(request.url!, "http://127.0.0.1").searchParams.get("limit")));
    if (limits.length === 4) currentLog = newLog;
  };
  const feed = new Client(newLog.federation, await startServers(context, [true, true, true, true, false].map(createServer))).followFeed(2);
  await feed.next();
  await feed.return(undefined);
  assert.ok(tickCount < 90, `the entry was ${tickCount} ticks of 100 ms late`);
  assert.ok(limits[3]! >= 250, `the limit fell to ${limits[3]}`);
});

test("one stalled body leaves the feed a quarter of its page size", TEST_OPTIONS, async (context) => {
  const limits: number[] = [];
  const stallBody: RequestListener = (request, response) => request.url !== "/v1/checkpoint" && response.flushHeaders();
  const recordLimit: RequestListener = (request, response) =>
    request.url === "/v1/checkpoint" ? serveLog(request, response) : limits.push(log.servePage(request, response));
  await readFeedUntil(new Client(log.federation, await startServers(context, [stallBody, recordLimit])), 1);
  assert.ok(limits[0]! >= 250, `the limit fell to ${limits[0]}`);
});

/** Returns the limits requested from an honest server that completes its first page 2 s after a liar has become preferred. */
async function readSlowPageBesideLiar(context: TestContext, answerPageRequest: RequestListener): Promise<number[]> {
  installTickClock(context);
  const limits: number[] = [];
  let completionTime = Infinity;
  const serveSlowPage: RequestListener = (request, response) => {
    if (request.url === "/v1/checkpoint") return serveLog(request, response);
    if (limits.length > 0) return limits.push(log.servePage(request, response));
    limits.push(readQueryNumber(request, "limit"));
    const page = log.buildPage(1, 1000);
    let offset = page.length - 1000;
    response.writeHead(200, { "Rampart-State": "current", "Content-Length": page.length }).write(page.subarray(0, offset));
    repeatUntilClose(response, () => {
      if (performance.now() >= completionTime) response.end(page.subarray(offset));
      else response.write(page.subarray(offset, ++offset));
    });
  };
  const offerEntries: RequestListener = (request, response) => {
    if (request.url === "/v1/checkpoint") return serveLog(request, response);
    completionTime = Math.min(completionTime, performance.now() + 2000);
    answerPageRequest(request, response);
  };
  await readFeedUntil(new Client(log.federation, await startServers(context, [serveSlowPage, offerEntries])), 1001);
  return limits;
}

test("a server that withholds its page neither cancels the only transfer nor shrinks the next page", TEST_OPTIONS, async (context) => {
  assert.deepEqual(await readSlowPageBesideLiar(context, () => undefined), [1000, 1000]);
});

test("a server that sends one byte of its page does not cancel an honest transfer", TEST_OPTIONS, async (context) => {
  const limits = await readSlowPageBesideLiar(context, (_, response) => response.write("x"));
  assert.equal(limits[1], 1000);
});

test("a feed shrinks an oversized page without changing to a server that has no offer", TEST_OPTIONS, async (context) => {
  installTickClock(context);
  const limits: number[] = [];
  let frozenPageRequestCount = 0;
  const trickleFirstPage: RequestListener = (request, response) => {
    if (request.url === "/v1/checkpoint") serveLog(request, response);
    else if (limits.push(readQueryNumber(request, "limit")) > 1) log.servePage(request, response);
    else repeatUntilClose(response, () => response.write("x"));
  };
  const countPageRequest: RequestListener = (request) => (frozenPageRequestCount += Number(request.url !== "/v1/checkpoint"));
  await readFeedUntil(new Client(log.federation, await startServers(context, [trickleFirstPage, countPageRequest])), 1);
  assert.equal(frozenPageRequestCount, 0);
  assert.deepEqual(limits, [1000, 250]);
});

test("a forged log size does not let a stalled body shrink pages at the end of the log", TEST_OPTIONS, async (context) => {
  installTickClock(context);
  const controller = new AbortController();
  const limits: number[] = [];
  let probeCount = 0;
  const createServer = (checkpointReply: string): RequestListener => (request, response) => {
    if (request.url === "/v1/checkpoint") {
      // The first probe interval has two probes and the second at most two, so the sixth is sent after 4.5 s or more.
      if (++probeCount === 6) controller.abort();
      return sendJson(response, 200, checkpointReply);
    }
    limits.push(readQueryNumber(request, "limit"));
    repeatUntilClose(response, () => response.write("x"));
  };
  const reply = log.buildCheckpointReply();
  const forgedReply = reply.replace('"log_size":3000', '"log_size":9000');
  assert.notEqual(forgedReply, reply);
  const urls = await startServers(context, [reply, forgedReply, reply].map(createServer));
  await new Client(log.federation, urls).followFeed(3001, { signal: controller.signal }).next();
  assert.deepEqual(limits, [1000]);
});

test("the preferred server's own forged offer does not let it shrink pages at the end of the log", TEST_OPTIONS, async (context) => {
  installTickClock(context);
  const controller = new AbortController();
  context.after(() => controller.abort());
  const limits: number[] = [];
  const failPageRequest: RequestListener = (request, response) =>
    request.url === "/v1/checkpoint" ? serveLog(request, response) : response.destroy();
  const forgeOffer: RequestListener = (request, response) => {
    if (request.url === "/v1/checkpoint") return sendJson(response, 200, log.buildCheckpointReply().replace('"log_size":3000', '"log_size":9000'));
    if (limits.push(readQueryNumber(request, "limit")) > 1) controller.abort();
    const abortTime = performance.now() + 5000;
    repeatUntilClose(response, () => (performance.now() < abortTime ? response.write("x") : controller.abort()));
  };
  const urls = await startServers(context, [failPageRequest, forgeOffer, serveLog]);
  await new Client(log.federation, urls).followFeed(3001, { signal: controller.signal }).next();
  assert.deepEqual(limits, [1000]);
});

test("a server that stalls an almost complete page is left before its transfer is overdue", TEST_OPTIONS, async (context) => {
  installTickClock(context);
  const stallLastBytes: RequestListener = (request, response) => {
    if (request.url === "/v1/checkpoint") return serveLog(request, response);
    response.writeHead(200, { "Content-Length": 100_000 }).write("x".repeat(99_000));
    repeatUntilClose(response, () => response.write("x"));
  };
  const client = new Client(log.federation, await startServers(context, [stallLastBytes, stallLastBytes, serveLog]));
  const startTime = performance.now();
  await readFeedUntil(client, 1000);
  const delayMs = performance.now() - startTime;
  assert.ok(delayMs < 9000, `two liars delayed the page by ${delayMs} ms`);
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

test("f servers that prove an entry and withhold it delay it once in all", TEST_OPTIONS, async (context) => {
  const largeLog = new SyntheticLog(61, 5);
  const readPastLiars = async (answerPageRequest: RequestListener) => {
    let probeCount = 0;
    const createServer = (listener: RequestListener): RequestListener => (request, response) => {
      if (request.url !== "/v1/checkpoint") return listener(request, response);
      probeCount += Number(listener !== answerPageRequest);
      sendJson(response, 200, largeLog.buildCheckpointReply());
    };
    const liars = Array<RequestListener>(largeLog.federation.maxFaultyCount).fill(answerPageRequest);
    const serveDistantPage: RequestListener = (request, response) => setTimeout(() => largeLog.servePage(request, response), 300);
    await readFeedUntil(new Client(largeLog.federation, await startServers(context, [...liars, serveDistantPage].map(createServer))), 5);
    assert.ok(probeCount <= 5, `the feed took ${probeCount} probe intervals`);
  };
  await Promise.all([
    readPastLiars(() => undefined),
    readPastLiars((_, response) => response.write("x")),
    readPastLiars((_, response) => setTimeout(() => response.destroy(), 1000)),
    // A short page must not cancel the request to the honest server.
    readPastLiars(({ url }, response) => url!.includes("from=1&limit=5&") && response.end(largeLog.buildPage(1, 1))),
  ]);
});

test("the successor of a withholding server gets no probe interval of its own", TEST_OPTIONS, async (context) => {
  const requestKinds: string[] = [];
  const withholdPages: RequestListener = (request, response) =>
    request.url === "/v1/checkpoint" ? serveLog(request, response) : requestKinds.push("withheld");
  const recordRequest: RequestListener = (request, response) => {
    requestKinds.push(request.url === "/v1/checkpoint" ? "probe" : "page");
    // Without a checkpoint from this server, the second liar is the successor.
    if (request.url === "/v1/checkpoint") response.destroy();
    else serveLog(request, response);
  };
  await readFeedUntil(new Client(log.federation, await startServers(context, [withholdPages, withholdPages, recordRequest])), 1);
  const earlierKinds = requestKinds.slice(0, requestKinds.indexOf("page")).join(" ");
  // One probe may be open at the change of server.
  assert.doesNotMatch(earlierKinds, /withheld.*withheld.*probe.*probe/);
});

/** Reads 3,000 entries beside two liars, and returns the limits requested from the honest server. `onPageRequest` precedes each of its replies. */
async function readBacklogBesideLiars(context: TestContext, answerPageRequest: RequestListener, onPageRequest: () => unknown): Promise<number[]> {
  const limits: number[] = [];
  const offerEntries: RequestListener = (request, response) => (request.url === "/v1/checkpoint" ? serveLog : answerPageRequest)(request, response);
  const recordLimit: RequestListener = (request, response) => {
    // Without a checkpoint from this server, the second liar is the successor.
    if (request.url === "/v1/checkpoint") return response.destroy();
    limits.push(readQueryNumber(request, "limit"));
    void Promise.resolve(onPageRequest()).then(() => log.servePage(request, response));
  };
  await readFeedUntil(new Client(log.federation, await startServers(context, [offerEntries, offerEntries, recordLimit])), 3000);
  return limits;
}

test("servers that withhold a backlog delay it once in all", TEST_OPTIONS, async (context) => {
  // The clock stops at the first hedged request, so the backlog arrives only if it needs no further change of server.
  const limits = await readBacklogBesideLiars(context, () => undefined, installTickClock(context));
  assert.deepEqual(limits.slice(0, 2), [125, 250]);
});

test("servers that trickle single bytes of a backlog delay it once in all", TEST_OPTIONS, async (context) => {
  const trickleBytes: RequestListener = (_, response) => repeatUntilClose(response, () => response.write("x"));
  const limits = await readBacklogBesideLiars(context, trickleBytes, installTickClock(context));
  assert.deepEqual(limits, [32, 64, 128, 256, 512, 1024, 2048]);
});

test("servers that send parts of their pages delay a backlog once in all", TEST_OPTIONS, async (context) => {
  installTickClock(context);
  let partCount = 0;
  const sendParts: RequestListener = (_, response) => repeatUntilClose(response, () => (partCount++, response.write("x".repeat(2000))));
  let isFirstRequest = true;
  const waitForParts = async () => {
    for (const lastCount = partCount + 6; isFirstRequest && partCount < lastCount; ) await sleep(50);
    isFirstRequest = false;
  };
  const limits = await readBacklogBesideLiars(context, sendParts, waitForParts);
  const checkLimit = () => assert.equal(limits[1], 2 * limits[0]!, "known issue clients/07: the rest of the backlog waits for each liar");
  assert.throws(checkLimit, /known issue clients\/07/);
});

test("a feed downloads each entry once from honest servers", TEST_OPTIONS, async (context) => {
  const servePage = context.mock.method(log, "servePage");
  await readFeedUntil(new Client(log.federation, await startServers(context, [serveLog, serveLog, serveLog])), 3000);
  assert.deepEqual(servePage.mock.calls.map(({ result }) => result), [1000, 2000]);
});

test("a submission passes frozen servers, and the next one starts at the server that saved it", TEST_OPTIONS, async (context) => {
  let frozenRequestCount = 0;
  const client = new Client(federation, await startServers(context, [() => frozenRequestCount++, serveReceipt]));
  for (let index = 0; index < 2; index++) assert.equal((await client.submitEvent(event, LONG_TIMEOUT)).outcome, "saved");
  assert.equal(frozenRequestCount, 1);
});

test("a submission asks f further servers after one delay", () => {
  for (let faultyCount = 1; faultyCount <= 333; faultyCount++) assert.equal(computeHedgeSize(1, faultyCount), faultyCount);
  assert.deepEqual([0, 1, 2, 3].map((delayCount) => computeHedgeSize(delayCount, 133)), [1, 133, 8, 8]);
});

test("a large event has the uplink to itself for two delays", TEST_OPTIONS, async (context) => {
  const requestTimes: number[] = [];
  const urls = await startServers(context, new Array<RequestListener>(4).fill(() => requestTimes.push(performance.now())));
  const largeEvent = new Account().signEvent(log.federation, { kind: "post", body: "x".repeat(4096), expiryPosition: 1 });
  const startTime = performance.now();
  await new Client(log.federation, urls).submitEvent(largeEvent, { timeoutMs: 8000 });
  assert.ok(requestTimes.length >= 3);
  assert.ok(requestTimes[1]! - startTime > 3900, "the second server is asked before the second delay has ended");
});

test("one liar with two URLs cannot prove an expiry", TEST_OPTIONS, async (context) => {
  const liar = createExpirySigner(2, 5);
  assert.equal(await submitToSigners(context, [liar, createExpirySigner(3, 5)]), "expired");
  for (const alias of [
    ...[2, 3, 999].map((serverIndex) => createExpirySigner(2, 5, { server_index: serverIndex })),
    // The liar relays true statements of server 0: for a shorter log, and for another event.
    createExpirySigner(0, 4),
    createExpirySigner(0, 4, { log_size: 5 }),
    createExpirySigner(0, 5, {}, "00".repeat(32)),
  ]) {
    assert.equal(await submitToSigners(context, [liar, alias]), "refused");
  }
  const urls = await startServers(context, [...[2, 3].map(createExpiryLiar), serveReceipt]);
  assert.equal((await new Client(federation, urls).submitEvent(event, LONG_TIMEOUT)).outcome, "saved");
});

test("an expiry is proven beside a frozen server in any order, and after a failed request for a statement", TEST_OPTIONS, async (context) => {
  const submitBesideFrozenServer = (frozenIndex: number) => {
    let statementCount = 0;
    const failFirstStatement: RequestListener = (request, response) =>
      request.method === "GET" && statementCount++ === 0 ? response.destroy() : createExpirySigner(1, 5)(request, response);
    const listeners = [createExpirySigner(0, 5), failFirstStatement];
    listeners.splice(frozenIndex, 0, () => undefined);
    return submitToSigners(context, listeners);
  };
  assert.deepEqual(await Promise.all([0, 1, 2].map(submitBesideFrozenServer)), ["expired", "expired", "expired"]);
});

test("one liar with two URLs cannot report an expiry while no honest server replies", TEST_OPTIONS, async (context) => {
  const urls = await startServers(context, [2, 3].map(createExpiryLiar));
  const vote = new Account().signEvent(federation, { kind: "vote", expiryPosition: receipt.certificate.checkpoint.log_size });
  const { outcome } = await new Client(federation, urls).submitEvent(vote, LONG_TIMEOUT);
  assert.notEqual(outcome, "expired");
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

test("signing accepts a server in the live rounds only after 5 s without a current one", TEST_OPTIONS, async (context) => {
  const oldReply = new SyntheticLog(7, 1).buildCheckpointReply();
  const fetchSignedPosition = async (statusFields: object, oldReplyCount = 0) => {
    const status = { federation_id: log.federation.id, state: "catching_up", is_accepting_events: true, catch_up_target: null, ...statusFields };
    const url = await startHttpServer(context, (request, response) => {
      if (request.url === "/v1/status") sendJson(response, 200, status, status.state);
      else sendJson(response, 200, oldReplyCount-- > 0 ? oldReply : log.buildCheckpointReply(), status.state);
    });
    return (await signVote(new Client(log.federation, [url]))).expiry_position - log.federation.genesis.parameters.replay_window / 2;
  };
  const laggingStatuses = [{ is_accepting_events: false }, { catch_up_target: 9000 }, { state: "no_quorum" }];
  const [slowNetworkPosition, pausedServerPosition] = await Promise.all([
    fetchSignedPosition({}),
    fetchSignedPosition({}, 3),
    ...laggingStatuses.map((status) => assert.rejects(fetchSignedPosition(status), /not in state current/)),
  ]);
  assert.deepEqual([slowNetworkPosition, pausedServerPosition], [3000, 3000]);
});

test("signing retries a failed request beside a stale liar, unless the server stays down", TEST_OPTIONS, async (context) => {
  const oldReply = new SyntheticLog(7, 1).buildCheckpointReply();
  let requestCount = 0;
  const urls = await startServers(context, [
    (_, response) => sendJson(response, 200, oldReply),
    (request, response) => (++requestCount === 2 ? serveLog(request, response) : response.destroy()),
  ]);
  const client = new Client(log.federation, urls);
  assert.equal((await signVote(client)).expiry_position, 3000 + log.federation.genesis.parameters.replay_window / 2);
  await signVote(client);
  const previousRequestCount = requestCount;
  await signVote(client);
  assert.equal(requestCount, previousRequestCount + 1);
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

test("a call that has joined an open query outlasts its failure", TEST_OPTIONS, async (context) => {
  let isAvailable = false;
  const url = await startHttpServer(context, (_, response) => (isAvailable ? sendJson(response, 200, { certificate: receipt.certificate }) : response.destroy()));
  const client = new Client(federation, [url]);
  const [firstCall, secondCall] = [signVote(client), signVote(client)];
  await Promise.all([assert.rejects(firstCall).then(() => (isAvailable = true)), assert.doesNotReject(secondCall)]);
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
