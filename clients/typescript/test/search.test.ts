// Filtered reads, from real servers and from one that lies.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Account, Client, type Entry, type EntryQuery, Federation } from "../src/index.js";
import { checkMatches } from "../src/matches.js";
import { connectClient, founders, serveBranch } from "./branch.js";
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

test("a read without a cursor succeeds after a rollback that has voided neither its range nor the previous one", TEST_OPTIONS, async (context) => {
  const common = founders.addPosts("kept", 1);
  const [voided, resumed] = [common.addPosts("void", 1), common.startEpoch(1).addPosts("new", 2)];
  const readAfterRollback = async (previousLimit: number) => {
    let branch = voided;
    const client = await connectClient(context, [serveBranch(() => branch)]);
    await client.fetchEntries({ kind: "post", from: 1, limit: previousLimit });
    branch = resumed;
    const fetchPositions = () => client.fetchEntries({ kind: "post", from: 3, limit: 2 }).then(({ entries }) => entries.map(({ position }) => position), String);
    return [await fetchPositions(), await fetchPositions()];
  };
  assert.deepEqual(await readAfterRollback(1), [[3, 4], [3, 4]]);
  const results = await readAfterRollback(2);
  for (const result of results) {
    assert.throws(() => assert.deepEqual(result, [3, 4], "known issue fix-111: the remembered cursor is that of the end of the log"), /known issue fix-111/);
    assert.match(String(result), /^RollbackError/);
  }
});
