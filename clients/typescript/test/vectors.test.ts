// The published test vectors, which the Rust implementation generates.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Account, computeEventId, Federation, hexToBytes, VerificationError } from "../src/index.js";
import { type Entry, type Receipt, type SignedEvent, verifyEvent, verifyPage, verifyReceipt } from "../src/index.js";
import { computeLeafHash } from "../src/verify.js";
import { REPOSITORY_DIRECTORY } from "./support.js";

function readVectors<T>(name: string): T {
  return JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, "docs/vectors", `${name}.json`), "utf8")) as T;
}

const federation = new Federation(readVectors("genesis"));
const events = readVectors<{
  federation_id: string;
  committee_digest: string;
  valid: { event: SignedEvent; id: string; secret_seed?: string | null }[];
  invalid: { name: string; event: unknown; reason: string }[];
}>("events");
const receipts = readVectors<{
  valid: { receipt: Receipt; leaf_hash: string }[];
  invalid: { name: string; receipt: unknown; reason: string }[];
}>("receipts");

test("the genesis has the published digests", () => {
  assert.deepEqual([federation.id, federation.committeeDigest], [events.federation_id, events.committee_digest]);
});

test("valid events verify, and signing reproduces them", () => {
  assert.ok(events.valid.some((vector) => vector.secret_seed));
  for (const { event, id, secret_seed: secretSeed } of events.valid) {
    assert.equal(computeEventId(federation, verifyEvent(federation, event)), id);
    if (!secretSeed) continue;
    const { kind, nonce, expiry_position: expiryPosition } = event;
    const options = { kind, nonce, expiryPosition, body: hexToBytes(event.body) };
    assert.deepEqual(new Account(secretSeed).signEvent(federation, options), event);
  }
});

test("invalid events fail with the published reason", () => {
  assert.ok(events.invalid.length > 0);
  for (const { name, event, reason } of events.invalid) {
    assert.throws(() => verifyEvent(federation, event), { reason }, name);
  }
});

test("signing refuses a body above the limit", () => {
  const options = { kind: "post", expiryPosition: 1, body: "é".repeat(8193) } as const;
  assert.throws(() => new Account().signEvent(federation, options), /16386 bytes; the limit is 16384/);
});

test("valid receipts verify", () => {
  assert.ok(receipts.valid.length > 0);
  for (const { receipt, leaf_hash: leafHash } of receipts.valid) {
    assert.deepEqual(verifyReceipt(federation, receipt), receipt);
    assert.equal(computeLeafHash(receipt.entry), leafHash);
  }
});

test("invalid receipts fail with the published reason", () => {
  assert.ok(receipts.invalid.length > 0);
  for (const { name, receipt, reason } of receipts.invalid) {
    assert.throws(() => verifyReceipt(federation, receipt), { reason }, name);
  }
});

test("a page verifies only unaltered and at its position", () => {
  const { page: pageHex, entries } = readVectors<{ page: string; entries: Entry[] }>("bulk");
  const page = hexToBytes(pageHex);
  const position = entries[0]!.position;
  assert.deepEqual(verifyPage(federation, page, position), entries);
  assert.throws(() => verifyPage(federation, page, position + 1), { reason: "position" });
  for (let offset = 0; offset < page.length; offset += 3) {
    const altered = page.with(offset, page[offset]! ^ 1);
    assert.throws(() => verifyPage(federation, altered, position), VerificationError, `byte ${offset} altered`);
    assert.throws(() => verifyPage(federation, page.subarray(0, offset), position), VerificationError);
  }
});

test("the text of a genesis may have a byte order mark, and no error quotes it", () => {
  assert.equal(new Federation(`\ufeff${JSON.stringify(readVectors("genesis"), null, 1).replaceAll("\n", "\r\n")}`).id, federation.id);
  assert.throws(() => new Federation("genesis.json"), { reason: "malformed", message: "genesis is a string but not JSON; expected the content of its file" });
});
