// The chain of configurations, against the published vectors.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Client, Federation, type Receipt, type Transition, verifyReceipt } from "../src/index.js";
import { readQueryNumber, sendJson } from "./mock-servers.js";
import { REPOSITORY_DIRECTORY, startHttpServer, TEST_OPTIONS } from "./support.js";

const vectors = JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, "docs/vectors/configurations.json"), "utf8")) as {
  genesis: unknown;
  configurations: Transition[];
  conflicting_second_transition: Transition;
  invalid_second_transitions: { name: string; reason: string; transition: unknown }[];
  results: unknown[];
  valid: { receipt: Receipt }[];
  invalid: { name: string; reason: string; receipt: unknown; transition_count: number }[];
};

function createFederation(configurations: unknown[]): Federation {
  const federation = new Federation(vectors.genesis);
  federation.importChain({ configurations });
  return federation;
}

test("chains and their receipts give the published results", () => {
  for (const [index, expected] of vectors.results.entries()) {
    const { digest, committeeDigest, members } = createFederation(vectors.configurations.slice(0, index + 1)).findConfiguration();
    assert.deepEqual({ digest, committee_digest: committeeDigest, member_ids: members.map(({ id }) => id) }, expected);
  }
  const federation = createFederation(vectors.configurations);
  for (const { receipt } of vectors.valid) assert.deepEqual(verifyReceipt(federation, receipt), receipt);
  for (const { name, reason, receipt, transition_count: count } of vectors.invalid) {
    assert.throws(() => verifyReceipt(createFederation(vectors.configurations.slice(0, count)), receipt), { reason }, name);
  }
  for (const { name, reason, transition } of vectors.invalid_second_transitions) {
    assert.throws(() => createFederation([vectors.configurations[0], transition]), { reason }, name);
  }
});

test("a later epoch of retired keys does not outdate the members' certificates", TEST_OPTIONS, async (context) => {
  const { configurations } = vectors;
  let { certificate } = vectors.invalid[5]!.receipt as Receipt;
  const url = await startHttpServer(context, (_, response) => sendJson(response, 200, { certificate, configuration_number: 3, configurations }));
  const client = new Client(createFederation([]), [url]);
  assert.equal(await client.fetchPosition(), certificate.checkpoint.log_size);
  ({ certificate } = configurations[2]!);
  assert.equal(await client.fetchPosition(), certificate.checkpoint.log_size);
});

test("a client fetches the chain for unknown signers, and stops at a conflict with its stored chain", TEST_OPTIONS, async (context) => {
  let { certificate } = vectors.configurations[2]!;
  const url = await startHttpServer(context, (request, response) => {
    sendJson(response, 200, { certificate, configuration_number: 3, configurations: [vectors.configurations[readQueryNumber(request, "after")]] });
  });
  const client = new Client(createFederation([]), [url]);
  assert.equal(await client.fetchPosition(), certificate.checkpoint.log_size);
  assert.deepEqual(client.federation.exportChain().configurations, vectors.configurations);

  // Both branches have the same members, so only unknown signers cause a download.
  certificate = { ...certificate, checkpoint: { ...certificate.checkpoint, committee_digest: "00".repeat(32) } };
  const forkedClient = new Client(createFederation([vectors.configurations[0], vectors.conflicting_second_transition]), [url]);
  await assert.rejects(forkedClient.fetchPosition(), { reason: "conflict" });
  assert.throws(() => verifyReceipt(forkedClient.federation, vectors.valid[0]!.receipt), { reason: "conflict" });
});
