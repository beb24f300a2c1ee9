// Dropped and withheld bodies, and the work of registrations, on real clusters.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { countWorkBits } from "../src/event.js";
import { Account, classifyBody, Client, computeEventId, type Entry, type EventEntry, Federation, verifyPage, verifyReceipt } from "../src/index.js";
import { computeLeafHash } from "../src/verify.js";
import { sendJson } from "./mock-servers.js";
import { REPOSITORY_DIRECTORY, runOnHome, startCluster, startHttpServer, submitEvent, TEST_OPTIONS } from "./support.js";

const fetchJson = async (url: string) => (await (await fetch(url)).json()) as Record<string, unknown>;

async function readFeed(client: Client, lastPosition: number): Promise<Entry[]> {
  const entries = [];
  for await (const entry of client.followFeed(1, { lastPosition, onError: () => undefined })) entries.push(entry);
  return entries;
}

test("the published stubs have their IDs and leaves", () => {
  const readVectors = (name: string): unknown => JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, "docs/vectors", name), "utf8"));
  const federation = new Federation(readVectors("genesis.json"));
  const { stubs } = readVectors("entries.json") as { stubs: { entry: EventEntry; leaf_hash: string }[] };
  assert.ok(stubs.length > 0);
  for (const { entry, leaf_hash: leafHash } of stubs) assert.deepEqual([computeEventId(federation, entry.event), computeLeafHash(entry)], [entry.id, leafHash]);
});

test("a rejected event is the same final stub in every result", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const federation = new Federation(JSON.parse(cluster.genesisText));
  const [client, account] = [new Client(federation, cluster.urls), new Account()];
  const [vote, oversizedVote] = await Promise.all([256, 257].map((length) => client.signEvent(account, { kind: "vote", body: "x".repeat(length) })));
  const result = await client.submitEvent(vote!);
  assert.ok(result.outcome === "saved");
  const { entry } = verifyReceipt(federation, JSON.parse(JSON.stringify(result.receipt)));
  assert.deepEqual([result.receipt.entry.event, classifyBody(federation, entry)], [{ ...vote, body: null, body_length: 256 }, "dropped"]);
  const [retry, refusal] = await client.submitEvents([vote!, oversizedVote!]);
  assert.deepEqual([retry?.outcome === "saved" && retry.receipt.entry, (await client.fetchEvent(entry.id))?.entry, ...(await readFeed(client, 1))], [entry, entry, entry]);
  assert.match(refusal?.outcome === "refused" ? refusal.error.message : "", /max_body_bytes.vote is 256/);
});

test("a withheld body comes from another server, unless f + 1 or all listed ones lack it", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const federation = new Federation(JSON.parse(cluster.genesisText));
  const entries = [];
  for (const body of ["first", "second", "third"]) entries.push(await submitEvent(cluster, 0, "post", body));
  const [entry, [firstUrl, secondUrl, thirdUrl]] = [entries[1]!, cluster.urls];
  await readFeed(new Client(federation, [secondUrl]), 3);
  for (const serverIndex of [0, 1]) await runOnHome(cluster, serverIndex, "erase", "--position", "2");
  const stub = { ...entry, event: { ...entry.event, body: null, body_length: 6 } };
  const frozenUrl = await startHttpServer(context, () => undefined);
  for (const [urls, expected] of [[[firstUrl, thirdUrl], entry], [[firstUrl], stub], [[firstUrl, frozenUrl, secondUrl], stub]] as const) {
    assert.deepEqual(await readFeed(new Client(federation, urls), 3), [entries[0], expected, entries[2]]);
    assert.deepEqual((await new Client(federation, urls).fetchEvent(entry.id))?.entry, expected);
  }
  assert.equal(classifyBody(federation, stub), "withheld");

  const absentUrl = await startHttpServer(context, (_, response) => sendJson(response, 404, { code: "not_found" }));
  const client = new Client(federation, [firstUrl, absentUrl]);
  await assert.rejects(client.fetchEvent(entry.id), { reason: "withheld" });
  assert.equal((await client.followFeed(2, { signal: AbortSignal.timeout(6000), onError: () => undefined }).next()).done, true);

  const reply = await fetchJson(`${firstUrl}/v1/events/${entry.id}`);
  assert.throws(() => verifyReceipt(federation, reply), { reason: "withheld" });
  const receipt = verifyReceipt(federation, reply, { allowsWithheldBody: true });
  assert.throws(() => verifyReceipt(federation, { ...receipt, entry: { ...stub, verdict: "unknown_account" } }), { reason: "inclusion" });
  const page = await (await fetch(`${firstUrl}/v1/entries`, { headers: { Accept: "application/vnd.rampart.entries.v1" } })).arrayBuffer();
  assert.throws(() => verifyPage(federation, new Uint8Array(page), 1), { reason: "withheld" });
});

test("a feed learns from the chain that a proposal has begun to drop rejected bodies", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600, ["drop_rejected_bodies=false"]);
  const earlyEntry = await submitEvent(cluster, 1, "vote", "early");
  const { id } = JSON.parse(await runOnHome(cluster, 0, "proposal", "create", "--set", "drop_rejected_bodies=true", "--json")) as { id: string };
  for (const serverIndex of [1, 2]) await runOnHome(cluster, serverIndex, "proposal", "vote", id, "yes");
  while ((await fetchJson(`${cluster.urls[0]}/v1/status`)).configuration_number === 0) await sleep(100);
  const lateEntry = await submitEvent(cluster, 1, "vote", "late");
  const client = new Client(new Federation(JSON.parse(cluster.genesisText)), [cluster.urls[0], await startHttpServer(context, () => undefined)]);
  const entries = await readFeed(client, lateEntry.position);
  assert.deepEqual(entries[0], earlyEntry);
  assert.deepEqual([entries[0], entries.at(-1)!].map((entry) => classifyBody(client.federation, entry)), ["present", "dropped"]);
});

test("registrations get their work whatever a liar reports", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600, ["registration_step=1"]);
  const federation = new Federation(JSON.parse(cluster.genesisText));
  const startLiar = (workBits: number) =>
    startHttpServer(context, (_, response) => sendJson(response, 200, { federation_id: federation.id, registration_work_bits: workBits }));
  const urlLists = [...Array<string[]>(8).fill(cluster.urls), [cluster.urls[0], await startLiar(200)], [cluster.urls[0], await startLiar(0)]];
  for (const [acceptedCount, urls] of urlLists.entries()) {
    const result = await new Client(federation, urls).register(new Account(), { body: "name" });
    assert.ok(result.outcome === "saved");
    assert.deepEqual([result.receipt.entry.verdict, result.receipt.entry.event], ["accepted", result.event]);
    assert.ok(countWorkBits(result.receipt.entry.id) >= acceptedCount);
  }
});
