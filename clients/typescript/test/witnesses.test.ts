// The requests and waits of filtered reads.

import assert from "node:assert/strict";
import type { IncomingMessage, RequestListener } from "node:http";
import { test } from "node:test";
import { asksForPositions, type Branch, connectClient, founders, serveBranch, signEvent } from "./branch.js";
import { sendJson } from "./mock-servers.js";
import { TEST_OPTIONS } from "./support.js";

const banned = founders.addEvent(signEvent("moderation", "ban", 0)).addPosts("later", 1);
const serveError: RequestListener = (_, response) => sendJson(response, 503, { code: "unavailable" });
const editUrl = (request: IncomingMessage, text: string, replacement: string) => Object.assign(request, { url: request.url!.replace(text, replacement) });
const isPageRequest = (request: IncomingMessage) => request.url!.startsWith("/v1/entries");

/** Returns a server whose scans have one entry. */
const serveShortScans = (branch: Branch | (() => Branch)): RequestListener => (request, response) => serveBranch(branch)(editUrl(request, "limit=10000", "limit=1"), response);

test("only one server sends the entries of a page", TEST_OPTIONS, async (context) => {
  const requests: IncomingMessage[] = [];
  const recordRequest: RequestListener = (request, response) => (requests.push(request), serveBranch(banned)(request, response));
  const client = await connectClient(context, [recordRequest, recordRequest]);
  await client.fetchPosition();
  assert.deepEqual((await client.fetchEntries({ kind: "moderation" })).entries, [banned.entries[3]]);
  assert.deepEqual(requests.filter((request) => request.url!.includes("kind=")).map(asksForPositions).sort(), [false, true]);
});

test("invented positions neither block a read nor make one server two witnesses", TEST_OPTIONS, async (context) => {
  const serveLies = (listedKind: string): RequestListener => (request, response) =>
    serveBranch(banned)(editUrl(request, "kind=moderation", `kind=${asksForPositions(request) ? listedKind : "vote"}`), response);
  const honest = serveBranch(banned, 50);
  for (const listeners of [[honest, serveLies("post")], [serveError, serveLies("post"), honest], [serveError, serveLies("vote"), honest]]) {
    const { entries, isComplete } = await (await connectClient(context, listeners)).fetchEntries({ kind: "moderation" });
    assert.deepEqual([entries, isComplete], [[banned.entries[3]], true]);
  }
});

test("the witnesses of a first page are counted after the first poll", TEST_OPTIONS, async (context) => {
  const grown = founders.activateChange([4, 5, 6]).addEvent(signEvent("moderation", "ban", 0));
  const client = await connectClient(context, [serveBranch(founders), serveBranch(founders), serveBranch(grown, 300)]);
  assert.deepEqual((await client.fetchEntries({ kind: "moderation" })).entries, [grown.entries[4]]);
});

test("a scan waits for a frozen witness only before its first page", TEST_OPTIONS, async (context) => {
  const branch = founders.addPosts("earlier", 40).addEvent(signEvent("moderation", "ban", 0));
  const [client, startTime] = [await connectClient(context, [serveShortScans(branch), () => undefined]), performance.now()];
  assert.deepEqual((await client.fetchEntries({ kind: "moderation" })).entries, [branch.entries[43]]);
  assert.ok(performance.now() - startTime < 20_000, "each of 44 pages has waited");
});

test("a scan that is slower than the log grows ends at a current position", TEST_OPTIONS, async (context) => {
  let [branch, scanCount] = [founders, 0];
  // The log grows by two entries for each entry that is scanned.
  const serveGrowingLog: RequestListener = (request, response) => {
    if (request.url!.includes("limit=10000") && scanCount++ < 20) branch = branch.addPosts("post", 2);
    serveShortScans(() => branch)(request, response);
  };
  const { isComplete, next } = await (await connectClient(context, [serveGrowingLog, serveError])).fetchEntries({ kind: "moderation" });
  assert.ok(isComplete && next < 30, `next is ${next}`);
});

test("later reads replace a witness that has been late", TEST_OPTIONS, async (context) => {
  let ignoredCount = 0;
  const ignorePages: RequestListener = (request, response) => (isPageRequest(request) ? ignoredCount++ : serveBranch(banned)(request, response));
  const client = await connectClient(context, [serveBranch(banned), ignorePages, serveBranch(banned)]);
  for (let index = 0; index < 3; index++) assert.equal((await client.fetchEntries({ kind: "post" })).entries.length, 4);
  assert.equal(ignoredCount, 1);
});

test("a page that stalls after its headers does not hold a read on a fast link", TEST_OPTIONS, async (context) => {
  const branch = founders.addPosts("x".repeat(9000), 4);
  const serveHedgedPages: RequestListener = (request, response) => serveBranch(branch)(request.url!.includes("max_bytes=16384") ? editUrl(request, "limit=100", "limit=5") : request, response);
  const stallPages: RequestListener = (request, response) => (isPageRequest(request) ? response.writeHead(200, { "Rampart-State": "current" }).flushHeaders() : serveBranch(branch)(request, response));
  const client = await connectClient(context, [stallPages, serveHedgedPages, serveHedgedPages]);
  await client.fetchPosition();
  const startTime = performance.now();
  assert.deepEqual((await client.fetchEntries({ kind: "post" })).entries, branch.entries);
  assert.ok(performance.now() - startTime < 14_000, "the read has waited for the inactivity timeout");
});

test("short pages that arrive just before the hedge do not prolong a read", TEST_OPTIONS, async (context) => {
  const branch = founders.addPosts("post", 20);
  let pageCount = 0;
  const serveLatePages: RequestListener = (request, response) => {
    const isFiltered = request.url!.includes("kind=");
    pageCount += Number(isFiltered);
    serveBranch(branch, isFiltered ? 900 : 0)(Object.assign(request, { url: request.url!.replace(/limit=\d+/, "limit=1") }), response);
  };
  const client = await connectClient(context, [serveLatePages, serveBranch(branch, 150)]);
  assert.deepEqual((await client.fetchEntries({ kind: "post" })).entries, branch.entries);
  assert.ok(pageCount < 4, `${pageCount} pages`);
});

test("later reads replace a witness whose page was short", TEST_OPTIONS, async (context) => {
  let pageCount = 0;
  const serveShortPages: RequestListener = (request, response) => ((pageCount += Number(isPageRequest(request))), serveBranch(banned)(editUrl(request, "limit=100", "limit=1"), response));
  const client = await connectClient(context, [serveBranch(banned), serveShortPages, serveBranch(banned)]);
  for (let index = 0; index < 3; index++) assert.equal((await client.fetchEntries({ kind: "post" })).entries.length, 4);
  assert.ok(pageCount < 3, `${pageCount} pages`);
});

test("a witness's forged log size does not fail a read at the end of the log", TEST_OPTIONS, async (context) => {
  const serveForgedSize: RequestListener = (request, response) => {
    if (!asksForPositions(request)) return serveBranch(banned)(request, response);
    const page = Buffer.from(banned.buildPage(new URL(request.url!, "http://127.0.0.1").searchParams, true));
    // These are the offsets of `next`, `commit_index` and `log_size` in a page without positions.
    for (const [offset, value] of [[0, 1001n], [13, 1n], [29, 1000n]] as const) page.writeBigUInt64LE(value, offset);
    response.setHeader("Rampart-State", "current").end(page);
  };
  const client = await connectClient(context, [serveBranch(banned), serveForgedSize, serveBranch(banned)]);
  await client.fetchPosition();
  const { entries, isComplete } = await client.fetchEntries({ kind: "post", from: 6 });
  assert.deepEqual([entries, isComplete], [[], true]);
});

test("a descending read waits for a server that has yet to reach the polled position", TEST_OPTIONS, async (context) => {
  let pageCount = 0;
  const serveLaggingLog: RequestListener = (request, response) => {
    if (!isPageRequest(request) || pageCount++ >= 2) return serveBranch(banned)(request, response);
    const page = Buffer.from(founders.buildPage(new URLSearchParams("body_prefix=&from=5&limit=1")));
    response.setHeader("Rampart-State", "current").end(page);
  };
  const refusePages: RequestListener = (request, response) => (isPageRequest(request) ? serveError : serveBranch(banned))(request, response);
  const { entries } = await (await connectClient(context, [refusePages, serveLaggingLog])).fetchEntries({ kind: "moderation", order: "desc" });
  assert.deepEqual(entries, [banned.entries[3]]);
});
