// Filtered reads, from real servers and from one that lies.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Account, Client, type Entry, type EntryQuery, Federation } from "../src/index.js";
import { checkMatches } from "../src/matches.js";
import { type Branch, connectClient, founders, serveBranch, signEvent } from "./branch.js";
import { startCluster, startHttpServer, TEST_OPTIONS } from "./support.js";

test("filtered reads are verified, and pass over a server that changes an entry", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const federation = new Federation(JSON.parse(cluster.genesisText));
  const writer = new Client(federation, cluster.urls);
  const accounts = [new Account(), new Account()];
  const log: Entry[] = [];
  for (let index = 0; index < 8; index++) {
    const event = await writer.signEvent(accounts[index % 2]!, { kind: index < 2 ? "registration" : "vote", body: Uint8Array.of(index >> 2, index) });
    const result = await writer.submitEvent(event);
    assert.ok(result.outcome === "saved");
    log.push(result.receipt.entry);
  }
  const getAccount = (entry?: Entry) => (entry && "event" in entry ? entry.event.account : "");
  let lieCount = 0;
  const liarUrl = await startHttpServer(context, (request, response) => {
    void fetch(cluster.urls[0] + request.url, { headers: { Accept: request.headers.accept ?? "" } }).then(async (reply) => {
      const body = new Uint8Array(await reply.arrayBuffer());
      if (request.url?.startsWith("/v1/entries")) [body[body.length - 1], lieCount] = [body.at(-1)! ^ 1, lieCount + 1];
      response.writeHead(reply.status, { "Rampart-State": "current" }).end(body);
    });
  });
  const client = new Client(federation, [liarUrl, ...cluster.urls]);
  const fetchPositions = async (query: EntryQuery) => {
    const { entries, next, isComplete } = await client.fetchEntries(query);
    assert.deepEqual(entries, entries.map(({ position }) => log[position - 1]));
    return [entries.map(({ position }) => position), next, isComplete];
  };
  assert.deepEqual(await fetchPositions({ account: getAccount(log[0]), from: 7, order: "desc", limit: 3 }), [[7, 5, 3], 2, false]);
  assert.equal(lieCount, 1);
  assert.deepEqual(await fetchPositions({ kind: "registration", verdict: "accepted", day: 0, to: 7 }), [[1, 2], 8, true]);
  assert.deepEqual(await fetchPositions({ bodyPrefix: "01", account: getAccount(log[1]), to: 7 }), [[6], 8, true]);
  assert.deepEqual(await fetchPositions({ from: 2, to: 3 }), [[2, 3], 4, true]);
  await assert.rejects(client.fetchEntries({ limit: 0 }), RangeError);

  for (const [query, entries, next] of [[{ kind: "vote" }, [log[0]!], 5], [{ from: 2 }, [log[0]!], 5], [{}, [], 10], [{}, [], 1]] as const) {
    assert.throws(() => checkMatches(query, [...entries], next, 8, true), { reason: "position" });
  }
});

test("a read without a cursor fails after a rollback only if the matches before it have changed", TEST_OPTIONS, async (context) => {
  const addVotes = (branch: Branch, count: number): Branch => (count === 0 ? branch : addVotes(branch.addEvent(signEvent("vote", "", branch.entries.length)), count - 1));
  // Positions 1 to 3 and 7 have posts.
  const voided = addVotes(founders, 3).addPosts("void", 1);
  const [kept, short] = [addVotes(founders, 3).startEpoch(1).addPosts("new", 2), addVotes(founders.startEpoch(1), 1)];
  const inserted = addVotes(founders.startEpoch(1).addPosts("new", 1), 3);
  const cases: [EntryQuery[], Branch, number[] | string][] = [
    [[{ limit: 2 }], kept, [3, 7, 8]],
    [[{ to: 5 }], kept, [7, 8]],
    [[{ from: 4, to: 5 }], kept, [7, 8]],
    [[{ to: 4 }, { from: 5, to: 5 }], kept, [7, 8]],
    [[{}], kept, "RollbackError"],
    [[{ to: 5 }], short, "RollbackError"],
    [[{ to: 4 }, { from: 5, to: 5 }], inserted, "RollbackError"],
    [[{ to: 6 }, { from: 6, to: 6 }], inserted, "RollbackError"],
  ];
  for (const [queries, resumed, expected] of cases) {
    let [branch, from] = [voided, 0];
    const client = await connectClient(context, [serveBranch(() => branch)]);
    for (const query of queries) from = (await client.fetchEntries({ kind: "post", ...query })).next;
    branch = resumed;
    const fetchPositions = () => client.fetchEntries({ kind: "post", from }).then(({ entries }) => entries.map(({ position }) => position), (error: Error) => error.name);
    assert.deepEqual([await fetchPositions(), await fetchPositions()], [expected, expected], JSON.stringify(queries));
  }
});

test("a new client that continues at next without a cursor reports a rollback", TEST_OPTIONS, async (context) => {
  const connect = (branch: Branch) => connectClient(context, [serveBranch(branch)]);
  const { next, cursor } = await (await connect(founders.addPosts("void", 1))).fetchEntries({ kind: "post" });
  const resumed = founders.startEpoch(1).addPosts("new", 2);
  await assert.rejects((await connect(resumed)).fetchEntries({ kind: "post", from: next, cursor }), { name: "RollbackError" });
  const hasFailed = await (await connect(resumed)).fetchEntries({ kind: "post", from: next }).then(() => false, () => true);
  assert.throws(() => assert.ok(hasFailed, "known issue doc-02: a first read at that position is the same call"), /known issue doc-02/);
});
