// Cursors, and feeds and cached state across a rollback of the log.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { RequestListener } from "node:http";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Account, Client, type Feed, Federation } from "../src/index.js";
import { runSteps } from "../src/steps.js";
import { verifyPageInSteps } from "../src/verify.js";
import { sendJson, startServers } from "./mock-servers.js";
import { REPOSITORY_DIRECTORY, TEST_OPTIONS } from "./support.js";
import { SyntheticLog } from "./synthetic-log.js";

const EPOCH_1 = 1e12;
const ROLLBACK = { name: "RollbackError", message: /rolled back/ };
const oldLog = new SyntheticLog(4, 8);
/** Returns a log that has the first three entries of `oldLog`. */
const forkLog = (entryCount: number, commitIndex = EPOCH_1 + 1) => new SyntheticLog(4, entryCount, 40, { commitIndex, forkPosition: 4 });

/** Returns a client of servers that serve the present elements of `logs`. All but the first reply late. */
async function connectClient(context: TestContext, logs: SyntheticLog[]): Promise<Client> {
  const createServer = (_: unknown, index: number): RequestListener => (request, response) => {
    const sendReply = () => (request.url === "/v1/checkpoint" ? sendJson(response, 200, logs[index]!.buildCheckpointReply()) : logs[index]!.servePage(request, response));
    setTimeout(sendReply, index === 0 ? 0 : 200);
  };
  return new Client(oldLog.federation, await startServers(context, logs.map(createServer)));
}

async function readCursors(feed: Feed, entryCount: number): Promise<string[]> {
  const cursors = [];
  while (cursors.length < entryCount && !(await feed.next()).done) cursors.push(feed.getCursor()!);
  return cursors;
}

async function fetchCursors(context: TestContext, logs: SyntheticLog[], start: number | string, entryCount: number): Promise<string[]> {
  const feed = (await connectClient(context, logs)).followFeed(start);
  return readCursors(feed, entryCount).finally(() => feed.return());
}

test("every page determines the roots from before its first entry to its last", () => {
  const log = new SyntheticLog(4, 21);
  for (let first = 1; first <= 21; first++) {
    for (let last = first; last <= 21; last++) {
      const { computeRoot } = runSteps(verifyPageInSteps(log.federation, log.buildPage(first, last - first + 1), first));
      for (let size = 1; size <= 22; size++) {
        assert.equal(computeRoot!(size), size >= first - 1 && size <= last ? log.hashSubtree(0, size).toString("hex") : undefined);
      }
    }
  }
});

test("a page of several hashing steps determines every root", () => {
  const log = new SyntheticLog(4, 3000);
  const { computeRoot } = runSteps(verifyPageInSteps(log.federation, log.buildPage(700, 2000), 700));
  for (let size = 2699; size >= 699; size--) assert.equal(computeRoot!(size), log.hashSubtree(0, size).toString("hex"));
});

test("cursors equal the published vectors, and altered ones are refused", TEST_OPTIONS, async (context) => {
  const readVectors = (name: string): unknown => JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, "docs/vectors", name), "utf8"));
  const { page, cursors: [start, ...expected] } = readVectors("bulk.json") as { page: string; cursors: [string, ...string[]] };
  const urls = await startServers(context, [(_, response) => response.end(Buffer.from(page, "hex"))]);
  const client = new Client(new Federation(readVectors("genesis.json")), urls);
  assert.deepEqual(await readCursors(client.followFeed(`\ufeff${start}\r\n`), 3), expected);
  await assert.rejects(client.followFeed(start.replace("v1.2", "v1.3")).next(), /altered/);
  await assert.rejects(new Client(oldLog.federation, urls).followFeed(start).next(), /another federation/);
  await assert.rejects(client.followFeed("44").next(), /is a string but not a cursor/);
  await assert.rejects(client.followFeed(44n as never).next(), /bigint/);
});

test("a feed ends after a rollback to a shorter, equally long or longer log", TEST_OPTIONS, async (context) => {
  for (const newLog of [forkLog(3), forkLog(8), forkLog(12), forkLog(3, 2), forkLog(12, 2)]) {
    const logs = [oldLog];
    const feed = (await connectClient(context, logs)).followFeed(1);
    const cursor = (await readCursors(feed, 8)).at(-1);
    logs[0] = newLog;
    await assert.rejects(feed.next(), { ...ROLLBACK, cursor });
  }
});

test("a cursor within a page resumes exactly if the new log has its entry, also beside a server of the old log", TEST_OPTIONS, async (context) => {
  const cursors = await fetchCursors(context, [oldLog], 1, 8);
  assert.match((await fetchCursors(context, [oldLog, forkLog(5)], cursors[2]!, 1))[0]!, /^v1\.4\.1\./);
  for (const index of [3, 4, 7]) await assert.rejects(fetchCursors(context, [oldLog, forkLog(5)], cursors[index]!, 1), ROLLBACK);
});

test("a server that lags or replays an earlier epoch causes no rollback error", TEST_OPTIONS, async (context) => {
  const newLog = forkLog(12, 2 * EPOCH_1 + 5);
  const expected = await fetchCursors(context, [newLog], 1, 12);
  for (const otherLog of [oldLog, new SyntheticLog(4, 2), forkLog(2), forkLog(4, 2 * EPOCH_1 + 1)]) {
    assert.deepEqual(await fetchCursors(context, [otherLog, newLog], 1, 12), expected);
    assert.deepEqual(await fetchCursors(context, [otherLog, newLog], expected[5]!, 6), expected.slice(6));
  }
});

test("an abandoned or reversed resume causes no rollback error", TEST_OPTIONS, async (context) => {
  const cursor = (await fetchCursors(context, [oldLog], 1, 8)).at(-1)!;
  const restoredLog = new SyntheticLog(4, 9, 40, { commitIndex: 2 * EPOCH_1 + 1 });
  assert.match((await fetchCursors(context, [forkLog(3), restoredLog], cursor, 1))[0]!, /^v1\.9\.2\./);
  const controller = new AbortController();
  const client = await connectClient(context, [forkLog(9, EPOCH_1)]);
  assert.equal((await client.followFeed(cursor, { signal: controller.signal, onError: () => controller.abort() }).next()).done, true);
});

test("a forged certificate of a later epoch neither ends a feed nor outdates the true log", TEST_OPTIONS, async (context) => {
  const forgedReply = forkLog(3, 1).buildCheckpointReply().replace('"commit_index":1,', `"commit_index":${EPOCH_1 + 1},`);
  const forgedPage = forkLog(3, 1).buildPage(9, 0);
  forgedPage.writeBigUInt64LE(BigInt(EPOCH_1 + 1), 9);
  let forgeryCount = 0;
  const urls = await startServers(context, [
    (request, response) => (request.url === "/v1/checkpoint" ? sendJson(response, 200, oldLog.buildCheckpointReply()) : oldLog.servePage(request, response)),
    ({ url }, response) => ++forgeryCount && (url === "/v1/checkpoint" ? sendJson(response, 200, forgedReply) : response.end(forgedPage)),
  ]);
  const feed = new Client(oldLog.federation, urls).followFeed(1, { signal: AbortSignal.timeout(6000), onError: (_, url) => assert.equal(url, urls[1]) });
  assert.equal((await readCursors(feed, 9)).length, 8);
  // The first poll repeats its request once, and one page request follows.
  assert.equal(forgeryCount, 3);
});

test("the position for signing falls with a rollback, and no replay restores it", TEST_OPTIONS, async (context) => {
  const logs = [oldLog, oldLog];
  const client = await connectClient(context, logs);
  const fetchExpiry = async () => (await client.signEvent(new Account(), { kind: "vote" })).expiry_position;
  const oldExpiry = await fetchExpiry();
  logs[1] = forkLog(3);
  assert.deepEqual([await fetchExpiry(), await fetchExpiry()], [oldExpiry - 5, oldExpiry - 5]);
});
