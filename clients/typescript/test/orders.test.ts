// Erasure orders: the published vectors, and real clusters.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Account, classifyBody, Client, decodeOrder, type Entry, Federation, type Receipt, verifyReceipt } from "../src/index.js";
import { REPOSITORY_DIRECTORY, runRampart, startCluster, startHttpServer, submitEvent, TEST_OPTIONS } from "./support.js";

const readVectors = (name: string): unknown => JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, "docs/vectors", name), "utf8"));
const createFederation = () => new Federation(readVectors("genesis.json"));
const { orders } = readVectors("entries.json") as { orders: Record<"valid" | "invalid", { name: string; receipt: Receipt; reason: string }[]> };

test("only an enacted order that names a stub makes it final", () => {
  assert.ok(orders.invalid.length > 0);
  for (const { name, receipt, reason } of orders.invalid) assert.throws(() => verifyReceipt(createFederation(), receipt), { reason }, name);
  const federation = createFederation();
  const { entry, order } = verifyReceipt(federation, orders.valid[0]!.receipt);
  assert.equal(classifyBody(federation, entry), "erased");
  assert.deepEqual(decodeOrder(order!.entry), { stage: "enacted", targets: [{ position: entry.position, id: entry.id }] });
});

test("an approval explains a stub only within its grace period, and no order outlasts its epoch", () => {
  const federation = createFederation();
  const { entry, certificate } = verifyReceipt(federation, orders.invalid.find(({ name }) => name === "approved order")!.receipt, { allowsWithheldBody: true });
  const isApprovedOn = (day: number) => (federation.orders.observeCheckpoint({ ...certificate.checkpoint, day }), federation.orders.isApproved(entry));
  assert.deepEqual([7, 8].map(isApprovedOn), [true, false]);
  verifyReceipt(federation, orders.valid[0]!.receipt);
  federation.orders.observeCheckpoint({ ...certificate.checkpoint, commit_index: 1e12 });
  verifyReceipt(federation, orders.valid[0]!.receipt);
  assert.equal(classifyBody(federation, entry), "withheld");
});

for (const [graceDays, stage, status] of [[7, "approved", "withheld"], [0, "enacted", "erased"]] as const) {
  test(`one server suffices for the stub of an ${stage} order`, TEST_OPTIONS, async (context) => {
    const policyAccount = new Account();
    const cluster = await startCluster(context, 3600, [`erasure_policy.keys=["${policyAccount.key}"]`, `erasure_policy.grace_days=${graceDays}`]);
    const entry = await submitEvent(cluster, 0, "post", "unlawful");
    const keyPath = join(cluster.directory, "policy.key");
    await writeFile(keyPath, JSON.stringify({ version: 1, account: policyAccount.key, secret_seed: policyAccount.exportSecretSeed() }));
    await runRampart("erasure", "approve", "--server", cluster.urls[0], "--key", keyPath, "--position", String(entry.position));
    const urls = [cluster.urls[0], await startHttpServer(context, () => undefined)];
    const createClient = () => new Client(new Federation(cluster.genesisText), urls);
    for await (const later of createClient().followFeed(entry.position + 1)) {
      if (decodeOrder(later)?.stage !== stage) continue;
      assert.deepEqual(decodeOrder(later)?.targets, [{ position: entry.position, id: entry.id }]);
      break;
    }
    const reads: ((client: Client) => Promise<Entry | undefined | void>)[] = [
      async (client) => (await client.followFeed(entry.position, { lastPosition: entry.position }).next()).value,
      async (client) => (await client.fetchEvent(entry.id))?.entry,
      async (client) => (await client.fetchEntries({ kind: "post", from: 1, limit: 1 })).entries[0],
    ];
    const stub = { ...entry, event: { ...entry.event, body: null, body_length: 8 } };
    for (const read of reads) {
      const client = createClient();
      assert.deepEqual([await read(client), classifyBody(client.federation, stub)], [stub, status]);
    }
  });
}
