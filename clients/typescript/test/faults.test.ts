// The client against mock servers that are frozen, slow or lying. Assertions count requests instead of time where they can.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { RequestListener } from "node:http";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { gzipSync } from "node:zlib";
import { ed25519 } from "@noble/curves/ed25519.js";
import { sendRequest } from "../src/http.js";
import { Account, Client, type EventEntry, Federation, type Receipt, verifyEvent } from "../src/index.js";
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
const event = verifyEvent(federation, receipt.entry.event);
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

const signerLog = new SyntheticLog(4, 5);
const signerFederation = signerLog.federation;

/** Returns a server that answers every submission with 410, and signs the absence from a log of `logSize`. `fields` override its statement. */
function createExpirySigner(signerIndex: number, logSize: number, fields: object = {}, otherId?: string, from?: number): RequestListener {
  return (request, response) => {
    if (request.method === "POST") return sendJson(response, 410, { code: "expired" });
    if (request.url === "/v1/checkpoint") return sendJson(response, 200, signerLog.buildCheckpointReply());
    const id = otherId ?? new URL(request.url!, "http://127.0.0.1").searchParams.get("ids")!;
    const content = [Buffer.from(BigUint64Array.of(0n, BigInt(from ?? readQueryNumber(request, "from")), BigInt(logSize)).buffer), Buffer.from(`01000000${id}`, "hex")];
    const message = Buffer.concat([Buffer.from("\x12rampart/absence/v2"), Buffer.from(signerFederation.id, "hex"), ...content]);
    const signature = Buffer.from(ed25519.sign(message, Buffer.alloc(32, signerIndex))).toString("hex");
    sendJson(response, 200, { server_index: signerIndex, epoch: 0, log_size: logSize, signature, ...fields });
  };
}

async function submitToSigners(context: TestContext, listeners: RequestListener[], expiryPosition = 5): Promise<string> {
  const vote = new Account().signEvent(signerFederation, { kind: "vote", expiryPosition });
  return (await new Client(signerFederation, await startServers(context, listeners)).submitEvent(vote, LONG_TIMEOUT)).outcome;
}

test("a stalled body times out and can be aborted after a garbage collection", TEST_OPTIONS, async (context) => {
  setFlagsFromString("--expose-gc");
  const timer = setInterval(runInNewContext("gc") as () => void, 200);
  context.after(() => clearInterval(timer));
  const url = await startHttpServer(context, (_, response) => response.write("{"));
  const feed = new Client(federation, [url]).followFeed(1, { signal: AbortSignal.timeout(1000) });
  const [, { done }] = await Promise.all([
    assert.rejects(sendRequest(url, { signal: new AbortController().signal }), /no reply within 15000 ms/),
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

test("a feed does not restart a page request that takes 13 s", TEST_OPTIONS, async (context) => {
  const url = await startHttpServer(context, (request, response) => setTimeout(() => log.servePage(request, response), 13_000).unref());
  await readFeedUntil(new Client(log.federation, [url]), 1, { signal: AbortSignal.timeout(25_000), onError: assert.ifError });
});

test("each lost page request costs the same timeout", TEST_OPTIONS, async (context) => {
  let pageRequestCount = 0;
  const url = await startHttpServer(context, (request, response) => ++pageRequestCount > 3 && serveLog(request, response));
  // The inactivity timeout runs 20 times faster, and a longer one never fires.
  const startTimer = setTimeout;
  context.mock.method(globalThis, "setTimeout", (callback: () => void, delayMs: number) =>
    startTimer(delayMs > 17_000 ? () => undefined : callback, delayMs >= 15_000 ? delayMs / 20 : delayMs),
  );
  await readFeedUntil(new Client(log.federation, [url]), 1, { signal: context.signal, onError: () => undefined });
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
    if (!isLiar) return currentLog.servePage(request, response);
    response.flushHeaders();
    limits.push(Number(new URL(request.url!, "http://127.0.0.1").searchParams.get("limit")));
    if (limits.length === 4) currentLog = newLog;
  };
  const feed = new Client(newLog.federation, await startServers(context, [true, true, true, true, false].map(createServer))).followFeed(2);
  await feed.next();
  await feed.return(undefined);
  assert.ok(tickCount < 90, `the entry was ${tickCount} ticks of 100 ms late`);
});

test("a server that withholds or stalls its page does not cancel a slow honest transfer", TEST_OPTIONS, async (context) => {
  const readBesideLiar = async (answerPageRequest: RequestListener) => {
    const positions: number[] = [];
    const serveSlowPage: RequestListener = (request, response) => {
      if (request.url === "/v1/checkpoint" || positions.push(readQueryNumber(request, "from")) > 1) return serveLog(request, response);
      const page = log.buildRequestedPage(request);
      response.write(page.subarray(0, -1));
      setTimeout(() => response.end(page.subarray(-1)), 5000);
    };
    const offerEntries: RequestListener = (request, response) => (request.url === "/v1/checkpoint" ? serveLog : answerPageRequest)(request, response);
    await readFeedUntil(new Client(log.federation, await startServers(context, [serveSlowPage, offerEntries])), 1001);
    assert.deepEqual(positions.slice(0, 3), [1, 409, 817]);
  };
  await Promise.all([readBesideLiar(() => undefined), readBesideLiar((_, response) => response.write("x"))]);
});

test("a forged log size neither enlarges hedged requests nor hides the end of the log", TEST_OPTIONS, async (context) => {
  const sizes: number[] = [];
  const forgeLogSize: RequestListener = (request, response) =>
    request.url === "/v1/checkpoint" ? sendJson(response, 200, log.buildCheckpointReply().replace('"log_size":3000', '"log_size":9000')) : response.write("x");
  const recordSize: RequestListener = (request, response) => (request.url === "/v1/checkpoint" ? serveLog(request, response) : sizes.push(log.servePage(request, response)));
  const pages = new Client(log.federation, await startServers(context, [forgeLogSize, recordSize])).followPages(3001);
  const { value } = await pages.next();
  await pages.return();
  assert.deepEqual([value?.isCaughtUp, sizes], [true, [1]]);
});

test("a server that stalls an almost complete page is left before its transfer is overdue", TEST_OPTIONS, async (context) => {
  installTickClock(context);
  const stallLastBytes: RequestListener = (request, response) => {
    if (request.url === "/v1/checkpoint") return serveLog(request, response);
    response.writeHead(200, { "Content-Length": 60_000 }).write("x".repeat(59_000));
    repeatUntilClose(response, () => response.write("x"));
  };
  const client = new Client(log.federation, await startServers(context, [stallLastBytes, stallLastBytes, serveLog]));
  const startTime = performance.now();
  await readFeedUntil(client, 1000);
  const delayMs = performance.now() - startTime;
  assert.ok(delayMs < 9000, `two liars delayed the page by ${delayMs} ms`);
});

test("a feed asks each frozen server for one page at most", TEST_OPTIONS, async (context) => {
  let pageRequestCount = 0;
  const countPageRequest: RequestListener = (request) => (pageRequestCount += Number(request.url!.startsWith("/v1/entries")));
  await readFeedUntil(new Client(log.federation, await startServers(context, [countPageRequest, countPageRequest, serveLog])), 3000);
  assert.equal(pageRequestCount, 2);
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
  installTickClock(context);
  const readPastLiars = async (answerPageRequest: RequestListener) => {
    const startTime = performance.now();
    const createServer = (listener: RequestListener): RequestListener => (request, response) => {
      if (request.url !== "/v1/checkpoint") return listener(request, response);
      sendJson(response, 200, largeLog.buildCheckpointReply());
    };
    const liars = Array<RequestListener>(largeLog.federation.maxFaultyCount).fill(answerPageRequest);
    const serveDistantPage: RequestListener = (request, response) => setTimeout(() => largeLog.servePage(request, response), 300);
    await readFeedUntil(new Client(largeLog.federation, await startServers(context, [...liars, serveDistantPage].map(createServer))), 5);
    const delayMs = performance.now() - startTime;
    assert.ok(delayMs <= 6000, `the feed took ${delayMs} ms`);
  };
  await Promise.all([
    readPastLiars(() => undefined),
    readPastLiars((_, response) => response.write("x")),
    readPastLiars((_, response) => setTimeout(() => response.destroy(), 1000)),
    // A short page must not cancel the request to the honest server.
    readPastLiars(({ url }, response) => url!.includes("from=1&") && response.end(largeLog.buildPage(1, 1))),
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

test("servers that withhold, trickle or partly send a backlog delay it once in all", TEST_OPTIONS, async (context) => {
  for (const chunk of ["", "x", "x".repeat(2000)]) {
    // The clock stops at the first hedged request, so the backlog arrives only if it needs no further hedge.
    const stopClock = installTickClock(context);
    const sendChunks: RequestListener = (request, response) =>
      request.url === "/v1/checkpoint" ? serveLog(request, response) : chunk && repeatUntilClose(response, () => response.write(chunk));
    const serveBacklog: RequestListener = (request, response) => {
      if (request.url !== "/v1/checkpoint") stopClock();
      setTimeout(() => serveLog(request, response), 300);
    };
    await readFeedUntil(new Client(log.federation, await startServers(context, [sendChunks, sendChunks, serveBacklog])), 3000);
    context.mock.reset();
  }
});

test("a feed downloads each entry once from honest servers", TEST_OPTIONS, async (context) => {
  installTickClock(context);
  const servePage = context.mock.method(log, "servePage");
  await readFeedUntil(new Client(log.federation, await startServers(context, [serveLog, serveLog, serveLog])), 3000, { lastPosition: 3000 });
  assert.deepEqual(servePage.mock.calls.map((call) => readQueryNumber(call.arguments[0], "from")), [1, 409, 1224, 2853]);
});

test("a submission passes frozen servers, and the next one starts at the server that saved it", TEST_OPTIONS, async (context) => {
  let frozenRequestCount = 0;
  const client = new Client(federation, await startServers(context, [({ method }) => (frozenRequestCount += Number(method === "POST")), serveReceipt]));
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

test("a statement of a later first position or of another epoch proves no expiry", TEST_OPTIONS, async (context) => {
  for (const signer of [createExpirySigner(1, 5, { from: 2 }, undefined, 2), createExpirySigner(1, 5, { epoch: 1 })]) {
    assert.equal(await submitToSigners(context, [createExpirySigner(0, 5), signer]), "refused");
  }
});

test("a server that names unknown signers and withholds its chain delays no other server's page", TEST_OPTIONS, async (context) => {
  installTickClock(context);
  const [otherLog, startTime] = [new SyntheticLog(4, 3), performance.now()];
  const withholdChain: RequestListener = (request, response) =>
    request.url === "/v1/checkpoint" ? serveLog(request, response) : request.url!.includes("entries") && otherLog.servePage(request, response);
  await readFeedUntil(new Client(log.federation, await startServers(context, [withholdChain, serveLog])), 1);
  assert.ok(performance.now() - startTime < 10_000, "the feed has waited for the inactivity timeout");
});

test("statements prove no expiry that no certificate reaches", TEST_OPTIONS, async (context) => {
  assert.equal(await submitToSigners(context, [createExpirySigner(0, 9), createExpirySigner(1, 9)], 9), "refused");
});

test("an expiry is proven beside a frozen server in any order, and after a failed request for a statement", TEST_OPTIONS, async (context) => {
  const submitBesideFrozenServer = (frozenIndex: number) => {
    let statementCount = 0;
    const failFirstStatement: RequestListener = (request, response) =>
      request.url!.includes("absence") && statementCount++ === 0 ? response.destroy() : createExpirySigner(1, 5)(request, response);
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
