// Omitted matches, pruned events and the stubs of erasure orders.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type ApiError, type SignedEvent, verifyReceipt } from "../src/index.js";
import { MAX_POLL_AGE_MS } from "../src/policy.js";
import { type Branch, connectClient, createFederation, founders, serveBranch, signEvent } from "./branch.js";
import { sendJson } from "./mock-servers.js";
import { TEST_OPTIONS } from "./support.js";

/** Returns a server that has pruned all of `branch`. */
const servePruned = (branch: Branch): RequestListener => (request, response) => {
  if (request.method === "POST" || request.url!.includes("kind=")) sendJson(response, 503, { code: "history_pruned", first_indexed_position: 99 });
  else if (request.url!.startsWith("/v1/events/")) sendJson(response, 404, { code: "not_found", first_indexed_position: 99 });
  else serveBranch(branch)(request, response);
};

test("a filtered read reports a rollback of the log that it continues", TEST_OPTIONS, async (context) => {
  const old = founders.addPosts("old", 3);
  const { next, cursor } = await (await connectClient(context, [serveBranch(old)])).fetchEntries({ kind: "post" });
  const continueRead = async (branch: Branch) => (await connectClient(context, [serveBranch(branch)])).fetchEntries({ kind: "post", from: next, cursor });
  for (const postCount of [1, 3, 5]) await assert.rejects(continueRead(founders.startEpoch(1).addPosts("new", postCount)), { name: "RollbackError" });
  const matches = await continueRead(old.startEpoch(1).addPosts("new", 2));
  assert.equal(matches.entries.length, 2);
  assert.match(matches.cursor!, /^v1\.8\.1\./);
});

test("a client that continues at its own next reports a rollback without a cursor", TEST_OPTIONS, async (context) => {
  let branch = founders.addPosts("old", 3);
  const client = await connectClient(context, [serveBranch(() => branch)]);
  const { next } = await client.fetchEntries({ kind: "post" });
  branch = founders.startEpoch(1).addPosts("new", 5);
  for (let attempt = 0; attempt < 2; attempt++) await assert.rejects(client.fetchEntries({ kind: "post", from: next }), { name: "RollbackError" });
  // A new read from the start reaches the same `next` in the new log.
  assert.equal((await client.fetchEntries({ kind: "post", limit: 6 })).next, next);
  assert.equal((await client.fetchEntries({ kind: "post", from: next })).entries.length, 2);
});

test("one server cannot omit a match, even if no other answers the filter", TEST_OPTIONS, async (context) => {
  const branch = founders.addEvent(signEvent("moderation", "ban", 0)).addPosts("later", 1);
  const omitMatches: RequestListener = (request, response) => serveBranch(branch)(Object.assign(request, { url: request.url!.replace("kind=moderation", "kind=vote") }), response);
  for (const listeners of [[omitMatches, serveBranch(branch, 50)], [omitMatches, servePruned(branch)], [serveBranch(founders), serveBranch(branch, 50)]]) {
    for (const order of ["asc", "desc"] as const) {
      const { entries, isComplete } = await (await connectClient(context, listeners)).fetchEntries({ kind: "moderation", order });
      assert.deepEqual([entries, isComplete], [[branch.entries[3]], true]);
    }
  }
});

test("a filtered read without enough servers scans any number of pages", TEST_OPTIONS, async (context) => {
  const branch = founders.addPosts("earlier", 32).addEvent(signEvent("moderation", "ban", 0)).addPosts("later", 34);
  const serveShortPages: RequestListener = (request, response) => serveBranch(branch)(Object.assign(request, { url: request.url!.replace("limit=10000", "limit=1") }), response);
  const client = await connectClient(context, [serveShortPages, (_, response) => sendJson(response, 503, { code: "unavailable" })]);
  for (const order of ["asc", "desc"] as const) {
    const { entries, isComplete } = await client.fetchEntries({ kind: "moderation", order });
    assert.deepEqual([entries, isComplete], [[branch.entries[35]], true]);
  }
});

test("a filtered read waits for servers whose pages precede a known change of keys", TEST_OPTIONS, async (context) => {
  const rotated = founders.activateChange([0]).addPosts("later", 1);
  let pageCount = 0;
  const serveOldPages: RequestListener = (request, response) => serveBranch(request.url!.startsWith("/v1/entries") && pageCount++ < 4 ? founders : rotated)(request, response);
  const client = await connectClient(context, [serveOldPages, serveOldPages]);
  assert.deepEqual((await client.fetchEntries({ kind: "post" })).entries, rotated.entries);
});

test("a filtered read takes each body from the server that has it", TEST_OPTIONS, async (context) => {
  const client = await connectClient(context, [serveBranch(founders.removeBody(1)), serveBranch(founders.removeBody(3))]);
  assert.deepEqual((await client.fetchEntries({ kind: "post" })).entries, founders.entries);
});

test("an event is absent only on the word of enough servers with the whole log", TEST_OPTIONS, async (context) => {
  const [{ id }, pruning, archive] = [founders.entries[2]!, servePruned(founders), serveBranch(founders)];
  const client = await connectClient(context, [pruning, pruning, archive, archive]);
  assert.deepEqual([await client.fetchEvent(id), await client.fetchEvent("01".repeat(32))], [founders.buildReceipt(3), undefined]);
  const liar: RequestListener = (request, response) =>
    request.url === "/v1/checkpoint" ? archive(request, response) : sendJson(response, 404, { code: "not_found", first_indexed_position: 1 });
  const failing: RequestListener = (_, response) => sendJson(response, 500, { code: "storage_error" });
  for (const [listeners, code] of [[[pruning, pruning], "history_pruned"], [[liar, pruning], "history_pruned"], [[liar, failing], "unavailable"]] as const) {
    await assert.rejects((await connectClient(context, [...listeners])).fetchEvent(id), { code });
  }
});

test("a pending event is absent only on a server that has searched the whole log", TEST_OPTIONS, async (context) => {
  const { id } = founders.entries[0]!;
  const servePending = (position: number, hasField: boolean): RequestListener => (request, response) => {
    const history = { first_indexed_position: position };
    if (request.url === "/v1/status") sendJson(response, 200, { federation_id: createFederation().id, history });
    else if (request.url!.startsWith("/v1/events/")) sendJson(response, 202, hasField ? { id, ...history } : { id });
    else serveBranch(founders)(request, response);
  };
  for (const hasField of [true, false]) {
    const listener = servePending(3, hasField);
    await assert.rejects((await connectClient(context, [listener])).fetchEvent(id), { code: "history_pruned" });
    assert.ok(await (await connectClient(context, [listener, listener, serveBranch(founders)])).fetchEvent(id));
    assert.equal(await (await connectClient(context, [servePending(1, hasField)])).fetchEvent(id), undefined);
  }
});

test("a URL with a wrong path or of another federation reports no absence", TEST_OPTIONS, async (context) => {
  const serveWrongPath: RequestListener = (_, response) => sendJson(response, 404, { code: "not_found" });
  const serveOtherFederation: RequestListener = (request, response) =>
    request.url === "/v1/status" ? sendJson(response, 200, { federation_id: "00".repeat(32) }) : serveWrongPath(request, response);
  const { id, event } = founders.entries[0]!;
  for (const [listeners, message] of [[[serveWrongPath], /check the path/], [[serveWrongPath, serveWrongPath], /check the path/], [[serveOtherFederation], /another federation/]] as const) {
    const client = await connectClient(context, [...listeners]);
    await Promise.all([client.fetchEvent(id), client.fetchAccount(event.account), client.fetchDay(0), client.fetchStatus()].map((call) => assert.rejects(call, message)));
  }
  await assert.rejects((await connectClient(context, [serveBranch(founders), serveWrongPath])).fetchEvent("00".repeat(32)), /only 1 of 2/);
});

test("the retry of a pruned event finds its outcome in the log", TEST_OPTIONS, async (context) => {
  const [savedEvent, expiredEvent] = [signEvent("post", "saved", 0, 6), signEvent("post", "expired", 0, 6)];
  const branch = founders.addEvent(savedEvent).addPosts("later", 3);
  const client = await connectClient(context, [servePruned(branch.removeBody(4)), servePruned(branch.removeBody(4))]);
  const result = await client.submitEvent(savedEvent);
  assert.ok(result.outcome === "saved", result.outcome);
  assert.deepEqual(verifyReceipt(createFederation(), result.receipt).entry, branch.entries[3]);
  assert.equal((await client.submitEvent(expiredEvent)).outcome, "expired");
});

/** Returns a log whose position 4 has an order with `verdict` for position 3, and a server that answers a lookup with the stub and that order. */
function serveOrderedStub(verdict: "approved" | "enacted"): [Branch, RequestListener] {
  const record = Buffer.from(`00${"01000000"}${"0300000000000000"}${founders.entries[2]!.id}`, "hex");
  const branch = founders.addEvent(signEvent("control", record, 0), verdict).removeBody(3);
  const { entry, proof } = branch.buildReceipt(4);
  const receipt = { ...branch.buildReceipt(3), order: { entry, proof } };
  return [branch, (request, response) => (request.url!.startsWith("/v1/events") ? sendJson(response, 200, { receipt }) : serveBranch(branch)(request, response))];
}

test("a cancelled order excuses no stub", TEST_OPTIONS, async (context) => {
  const [approved, liar] = serveOrderedStub("approved");
  const cancelled = approved.activateChange([], { "erasure_policy.grace_days": 90 });
  cancelled.entries[2] = founders.entries[2]!;
  for (const branch of [approved, cancelled]) {
    const client = await connectClient(context, [liar, serveBranch(branch, 50)]);
    assert.deepEqual((await client.fetchEvent(founders.entries[2]!.id))?.entry, branch.entries[2]);
  }
});

test("the receipts of an erased event verify offline", TEST_OPTIONS, async (context) => {
  const [client, { id, event }] = [await connectClient(context, [serveOrderedStub("enacted")[1]]), founders.entries[2]!];
  verifyReceipt(createFederation(), await client.fetchEvent(id));
  const result = await client.submitEvent(event as SignedEvent);
  assert.ok(result.outcome === "saved", result.outcome);
  verifyReceipt(createFederation(), result.receipt);
});

test("a receipt without its order is used only if no server sends that", TEST_OPTIONS, async (context) => {
  const [branch, honest] = serveOrderedStub("enacted");
  const { entry, proof, certificate } = branch.buildReceipt(4);
  const stripOrder: RequestListener = (request, response) =>
    request.url!.startsWith("/v1/proofs/orders") ? sendJson(response, 200, { orders: [{ entry, proof }], certificate, next: 4 }) : serveBranch(branch)(request, response);
  const fetchReceipt = async (listeners: RequestListener[]) => (await connectClient(context, listeners)).fetchEvent(founders.entries[2]!.id);
  verifyReceipt(createFederation(), await fetchReceipt([stripOrder, honest]));
  assert.deepEqual(await fetchReceipt([stripOrder, (_, response) => sendJson(response, 503, { code: "unavailable" })]), branch.buildReceipt(3));
});

test("a read that reaches pruned history reports the matches before that", TEST_OPTIONS, async (context) => {
  const serveNewestEntry: RequestListener = (request, response) =>
    (request.url!.includes("from=3") ? serveBranch : servePruned)(founders)(Object.assign(request, { url: request.url!.replace("limit=100", "limit=1") }), response);
  const read = (await connectClient(context, [serveNewestEntry])).fetchEntries({ kind: "post", order: "desc", from: 3 });
  await assert.rejects(read, ({ code, matches }: ApiError) => {
    assert.deepEqual([code, matches?.entries, matches?.next, matches?.isComplete], ["history_pruned", [founders.entries[2]], 2, false]);
    return true;
  });
});

test("a log that is too short for the cursor does not conceal a rollback", TEST_OPTIONS, async (context) => {
  const { next, cursor } = await (await connectClient(context, [serveBranch(founders.addPosts("void", 3))])).fetchEntries({ kind: "post" });
  const resumed = founders.startEpoch(1);
  const emptyPage = Buffer.alloc(21).fill(next, 0, 1);
  const serveNoCertificate: RequestListener = (request, response) =>
    request.url!.startsWith("/v1/entries") ? response.setHeader("Rampart-State", "current").end(emptyPage) : serveBranch(resumed)(request, response);
  for (const liar of [serveNoCertificate, serveBranch(resumed)]) {
    const client = await connectClient(context, [liar, serveBranch(resumed.addPosts("new", 1), 50)]);
    await assert.rejects(client.fetchEntries({ kind: "post", from: next, cursor }), { name: "RollbackError" });
  }
});

test("a read is not complete before the position of its poll", TEST_OPTIONS, async (context) => {
  let branch = founders;
  const client = await connectClient(context, [serveBranch(founders), serveBranch(() => branch)]);
  const { next, cursor } = await client.fetchEntries({});
  branch = founders.addPosts("new", 2);
  await sleep(MAX_POLL_AGE_MS + 100);
  assert.deepEqual((await client.fetchEntries({ from: next, cursor })).entries, branch.entries.slice(3));
});

test("a descending read that starts on an empty log is complete", TEST_OPTIONS, async (context) => {
  // Servers that are asked for their newest entries could each start at another position.
  const serveEmptyLog: RequestListener = (request, response) => {
    if (request.url === "/v1/checkpoint") sendJson(response, 404, { code: "not_found" });
    else if (request.url === "/v1/status") sendJson(response, 200, { federation_id: createFederation().id, state: "current", committed_position: 0 });
    else sendJson(response, 500, { code: "storage_error" });
  };
  const matches = await (await connectClient(context, [serveEmptyLog, serveEmptyLog])).fetchEntries({ kind: "post", order: "desc" });
  assert.deepEqual(matches, { entries: [], next: 0, isComplete: true, cursor: undefined });
});
