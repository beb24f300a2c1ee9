// Retired keys, and rollbacks across changes of members.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Client, type Entry, type SignedEvent, verifyPage, verifyReceipt } from "../src/index.js";
import { type Branch, connectClient, createFederation, founders, serveBranch, withholdProof } from "./branch.js";
import { sendJson } from "./mock-servers.js";
import { TEST_OPTIONS } from "./support.js";

const ALL_SIGNERS = [0, 1, 2];
const resumed = founders.startEpoch(1).addPosts("new", 1);
const changedAgain = resumed.activateChange([1]).addPosts("new", 9);

async function assertNotSaved(client: Client, branch: Branch): Promise<void> {
  const { id, event } = branch.entries.at(-1)!;
  assert.equal((await client.submitEvent(event as SignedEvent, { timeoutMs: 4500 })).outcome, "unknown");
  assert.equal(await client.fetchEvent(id).catch(() => undefined), undefined);
}

async function readLog(client: Client, { entries: { length } }: Branch): Promise<Entry[]> {
  const entries = [];
  for await (const entry of client.followFeed(1, { lastPosition: length, signal: AbortSignal.timeout(30_000), onError() {} })) entries.push(entry);
  return entries;
}

test("one slow member outdates any number of retired founders", TEST_OPTIONS, async (context) => {
  const [members, forked] = [founders.addPosts("true", 2).activateChange(ALL_SIGNERS).addPosts("true", 1), founders.addPosts("forked", 1)];
  const listeners = [serveBranch(forked), serveBranch(forked), serveBranch(forked), serveBranch(members, 200)];
  await assertNotSaved(await connectClient(context, listeners), forked);
  assert.deepEqual(await readLog(await connectClient(context, listeners), members), members.entries);
});

test("a client that has polled before a rollback accepts no void receipt", TEST_OPTIONS, async (context) => {
  const voided = founders.addPosts("void", 2);
  let branch = voided;
  const client = await connectClient(context, [serveBranch(voided), serveBranch(() => branch, 50), serveBranch(() => branch, 50)]);
  assert.equal((await client.submitEvent(voided.entries.at(-1)!.event as SignedEvent)).outcome, "saved");
  branch = resumed;
  // The duration of the resume.
  await sleep(600);
  await assertNotSaved(client, voided);
});

test("a feed reports a rollback that voids a change of keys", TEST_OPTIONS, async (context) => {
  for (const [indexes, next] of [[[0], resumed], [ALL_SIGNERS, resumed], [[0], changedAgain]] as [number[], Branch][]) {
    let branch = founders.activateChange(indexes).addPosts("void", 3);
    const client = await connectClient(context, [serveBranch(() => branch), serveBranch(() => branch)]);
    const feed = client.followPages(1, { signal: AbortSignal.timeout(30_000), onError() {} });
    assert.deepEqual((await feed.next()).value?.entries, branch.entries);
    branch = next;
    await assert.rejects(feed.next(), { name: "RollbackError" });
    // Stolen keys could have signed the log that lacks the change of all signers.
    if (indexes === ALL_SIGNERS) await assert.rejects(readLog(client, next), { reason: "conflict" });
    else assert.deepEqual([await readLog(client, next), client.federation.exportChain()], [next.entries, next.getChain()]);
  }
});

test("a server with a void chain neither misleads nor stops a new client", TEST_OPTIONS, async (context) => {
  const voided = founders.activateChange([0]).addPosts("void", 3);
  for (const branch of [resumed, changedAgain]) {
    const checkClient = async (liarDelayMs: number) => {
      const client = await connectClient(context, [serveBranch(voided, liarDelayMs), serveBranch(branch, 200 - liarDelayMs)]);
      await assertNotSaved(client, voided);
      assert.equal(await client.fetchPosition(), branch.entries.length);
    };
    await Promise.all([0, 200].map(checkClient));
  }
});

test("a second resume restores a voided change of keys", TEST_OPTIONS, async (context) => {
  const restored = founders.activateChange([0]).startEpoch(2).addPosts("restored", 2);
  const client = await connectClient(context, [serveBranch(resumed), serveBranch(restored, 100)]);
  assert.equal(await client.fetchPosition(), restored.entries.length);
});

test("old checkpoints do not end the first poll of a grown federation", TEST_OPTIONS, async (context) => {
  const grown = founders.activateChange([4, 5, 6]).addPosts("new", 5);
  const client = await connectClient(context, [serveBranch(founders), serveBranch(founders), serveBranch(grown, 300)]);
  assert.equal(await client.fetchPosition(), grown.entries.length);
});

test("a feed repeats a refused request for the chain", TEST_OPTIONS, async (context) => {
  const members = founders.activateChange([0]).addPosts("new", 1);
  let refusalCount = 0;
  const client = await connectClient(context, [
    (request, response) => (request.url!.includes("configurations") && refusalCount++ === 0 ? sendJson(response, 429, { code: "overloaded" }) : serveBranch(members)(request, response)),
  ]);
  assert.deepEqual(await readLog(client, members), members.entries);
});

test("a saved event is not refused because the request for the chain is", TEST_OPTIONS, async (context) => {
  const members = founders.activateChange([0]).addPosts("new", 1);
  const client = await connectClient(context, [
    (request, response) => (request.url!.includes("configurations") ? sendJson(response, 429, { code: "overloaded" }) : serveBranch(members)(request, response)),
  ]);
  await assertNotSaved(client, members);
});

test("no receipt counts while the chain of the polled members has yet to arrive", TEST_OPTIONS, async (context) => {
  const [voided, members] = [founders.addPosts("void", 1), resumed.activateChange([0]).addPosts("new", 1)];
  const refuseChain: RequestListener = (request, response) =>
    request.url!.includes("configurations") ? sendJson(response, 429, { code: "overloaded" }) : serveBranch(members)(request, response);
  const delayChain: RequestListener = (request, response) => request.url!.includes("configurations") || serveBranch(members)(request, response);
  const checkClient = async (listener: RequestListener) => {
    const client = await connectClient(context, [serveBranch(voided), withholdProof(listener), withholdProof(listener)]);
    assert.equal((await client.submitEvent(voided.entries[3]!.event as SignedEvent, { timeoutMs: listener === delayChain ? 10_000 : 4500 })).outcome, "unknown");
  };
  await Promise.all([refuseChain, delayChain].map(checkClient));
  // One server's unproven claim does not outweigh a `current` server, even if that is polled last.
  const serveLateCheckpoint: RequestListener = (request, response) => serveBranch(voided, request.url === "/v1/checkpoint" ? 400 : 200)(request, response);
  assert.ok(await (await connectClient(context, [serveLateCheckpoint, withholdProof(refuseChain)])).fetchEvent(voided.entries[3]!.id));
});

test("a poll over a slow link downloads the chain from fewer than all servers", TEST_OPTIONS, async (context) => {
  const members = founders.activateChange([0]).addPosts("new", 1);
  let downloadCount = 0;
  const serveSlowly: RequestListener = (request, response) => ((downloadCount += Number(request.url!.includes("configurations"))), serveBranch(members, 700)(request, response));
  assert.equal(await (await connectClient(context, Array<RequestListener>(4).fill(serveSlowly))).fetchPosition(), 5);
  assert.ok(downloadCount < 4, `${downloadCount} downloads`);
});

test("up to f servers share one download of the chain, unless they cannot prove their claims", TEST_OPTIONS, async (context) => {
  const grown = founders.activateChange([4, 5, 6]);
  const members = grown.activateChange([0]).addPosts("new", 1);
  for (const [adaptServer, expectedCount] of [[(listener: RequestListener) => listener, 1], [withholdProof, 2]] as const) {
    let downloadCount = 0;
    const serveSlowly: RequestListener = (request, response) => ((downloadCount += Number(request.url!.includes("configurations"))), serveBranch(members, 1000)(request, response));
    const client = await connectClient(context, [serveSlowly, serveSlowly].map(adaptServer));
    client.federation.importChain(grown.getChain());
    assert.deepEqual([await client.fetchPosition(), downloadCount], [members.entries.length, expectedCount]);
  }
});

test("a stalled first download of the chain holds the others for less than a slow one", TEST_OPTIONS, async (context) => {
  const members = founders.activateChange([]).activateChange([0]).addPosts("new", 1);
  /** Returns whether the honest server's download has waited for under 3.5 durations of its checkpoint request. */
  const isWaitShort = async (sendsTransition: boolean) => {
    let [replyTime, downloadTime] = [0, 0];
    const stallChain: RequestListener = (request, response) => {
      if (request.url === "/v1/checkpoint") serveBranch(members)(request, response);
      else if (sendsTransition && request.url!.endsWith("configurations?after=0")) setTimeout(() => sendJson(response, 200, { ...members.getChain(), configurations: [members.transitions[0]] }), 3000);
    };
    const serveSlowly: RequestListener = (request, response) => {
      if (request.url!.includes("configurations")) downloadTime ||= performance.now();
      response.on("finish", () => (replyTime ||= performance.now()));
      serveBranch(members, request.url === "/v1/checkpoint" ? 1500 : 0)(request, response);
    };
    const [client, startTime] = [await connectClient(context, [stallChain, serveSlowly]), performance.now()];
    await client.fetchPosition();
    return downloadTime - replyTime < 3.5 * (replyTime - startTime);
  };
  assert.ok(await isWaitShort(false));
  const isShort = await isWaitShort(true);
  assert.throws(() => assert.ok(isShort, "known issue fix-134: an honest server on a slow link sends the same"), /known issue fix-134/);
});

test("one server's replay of a voided change of most members does not stop a new client", TEST_OPTIONS, async (context) => {
  const client = await connectClient(context, [serveBranch(founders.activateChange(ALL_SIGNERS).addPosts("void", 3)), serveBranch(resumed, 100), serveBranch(resumed, 100)]);
  const position = await client.fetchPosition().catch(() => undefined);
  assert.throws(() => assert.equal(position, resumed.entries.length, "known issue client-39: retired keys could have signed the resume"), /known issue client-39/);
});

test("a first poll ends without a frozen server if 2f + 1 others have replied", TEST_OPTIONS, async (context) => {
  const client = await connectClient(context, [serveBranch(founders), serveBranch(founders), serveBranch(founders), () => undefined]);
  const startTime = performance.now();
  await client.fetchPosition();
  const durationMs = performance.now() - startTime;
  assert.throws(() => assert.ok(durationMs < 2500, "known issue client-40: the three could be retired"), /known issue client-40/);
});

test("an old receipt is valid only while the chain vouches for its certificate", () => {
  const [receipt, page] = [founders.buildReceipt(2), founders.buildPage(new URLSearchParams("from=1&limit=2"))];
  for (const [branch, isValid] of [
    [founders.activateChange([0]), true],
    [founders.activateChange([0, 3]), true],
    [founders.activateChange([0, 1]), false],
    [founders.activateChange([0]).activateChange([2]), false],
    [founders.startEpoch(1).activateChange([]), false],
  ] as const) {
    const federation = createFederation();
    federation.importChain(branch.getChain());
    for (const verify of [() => verifyReceipt(federation, receipt), () => verifyPage(federation, page, 1)]) {
      if (isValid) verify();
      else assert.throws(verify, { reason: "superseded" });
    }
    verifyReceipt(federation, receipt, { allowsSuperseded: true });
    verifyReceipt(federation, branch.buildReceipt(2));
  }
});
