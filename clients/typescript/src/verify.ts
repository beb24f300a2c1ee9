// Offline verification of receipts and binary pages, in the order that docs/formats.md gives.

import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { checkBodies, dropBody, isRejected } from "./bodies.js";
import { bytesToHex, ByteWriter, computeHash, hashBytes } from "./bytes.js";
import { ByteReader, parseObject, rejectUnknownFields, U8, U16, U32, U64 } from "./codec.js";
import { requireCondition, VerificationError } from "./errors.js";
import { checkEventContent, computeEventId, verifyEventSignature } from "./event.js";
import type { Federation } from "./federation.js";
import * as formats from "./formats.js";
import type { Certificate, DayEndEntry, Entry, EventKind, IncludedEntry, Receipt, Verdict } from "./formats.js";
import { type ComputeRoot, verifyAuditPath, verifyLeafRange } from "./merkle.js";
import { decodeOrder, type ErasureOrder } from "./orders.js";
import { runSteps, type Steps } from "./steps.js";

/** The number of entries that are decoded and hashed in one step. */
const STEP_ENTRY_COUNT = 32;

const POSSIBLE_VERDICTS: Record<EventKind, Verdict[]> = {
  registration: ["accepted", "body_too_large", "already_registered", "insufficient_work"],
  vote: ["accepted", "body_too_large", "unknown_account"],
  post: ["accepted", "body_too_large", "unknown_account", "account_too_young"],
  moderation: ["accepted", "body_too_large", "unknown_account", "account_too_young"],
  control: ["accepted", "unauthorized", "approved", "enacted"],
};

/**
 * Checks every field of a receipt's JSON, alone or in an API reply, and returns the receipt. Throws a `VerificationError`.
 * With `allowsSuperseded`, the result may prove only what retired keys or a void epoch have signed.
 */
export function verifyReceipt(federation: Federation, json: unknown, { allowsWithheldBody = false, allowsSuperseded = false } = {}): Receipt {
  const receipt = runSteps(verifyReceiptInSteps(federation, json));
  if (!allowsSuperseded) checkNotSuperseded(federation, receipt.certificate, receipt.entry.position);
  const isErased = receipt.order && decodeOrder(receipt.order.entry)?.stage === "enacted";
  if (!allowsWithheldBody && !isErased) checkBodies(federation, [receipt.entry]);
  return receipt;
}

function checkNotSuperseded(federation: Federation, certificate: Certificate, position: number): void {
  const cause = "the signatures are valid, but the chain shows that the certificate's keys are retired or that a resume has followed it";
  requireCondition(!federation.isSuperseded(certificate), "superseded", `${cause}, so it does not prove that the log has position ${position}`);
}

/** The entry's body may be withheld, and the certificate may be superseded. */
export function* verifyReceiptInSteps(federation: Federation, json: unknown): Steps<Receipt> {
  const receipt = parseReceipt(json);
  const { entry, order, certificate } = receipt;
  yield* verifyEntryInSteps(federation, receipt, certificate);
  if (order) {
    const { targets } = yield* verifyOrderInSteps(federation, order, certificate);
    const isNamed = "event" in entry && (entry.kind !== "control" || isRejected(entry)) && targets.some(({ position, id }) => position === entry.position && id === entry.id);
    requireCondition(isNamed, "order", `the order at position ${order.entry.position} does not name the entry`);
  }
  return receipt;
}

/** Checks that `certificate` covers an approved or enacted order, and lets `federation` remember it. */
export function* verifyOrderInSteps(federation: Federation, included: IncludedEntry, certificate: Certificate): Steps<ErasureOrder> {
  yield* verifyEntryInSteps(federation, included, certificate);
  const order = decodeOrder(included.entry);
  requireCondition(order, "order", `the entry at position ${included.entry.position} is no approved or enacted order`);
  // A change of the policy cancels all open orders, so only the latest one matters.
  federation.orders.addOrder(order, included.entry, certificate.checkpoint, federation.findConfiguration().parameters);
  return order;
}

function* verifyEntryInSteps(federation: Federation, { entry, proof }: IncludedEntry, certificate: Certificate): Steps<void> {
  federation.checkCommittee(certificate);
  yield* verifyContent(federation, entry);
  checkPlacement(entry, certificate);
  verifyAuditPath(certificate.checkpoint, entry.position - 1, computeLeafHash(entry), proof);
  yield* federation.verifyCertificateInSteps(certificate);
}

/** Checks a binary page that must start at `firstPosition` and withhold no body, and returns its entries. */
export function verifyPage(federation: Federation, page: Uint8Array, firstPosition: number): Entry[] {
  const { entries, certificate } = runSteps(verifyPageInSteps(federation, page, firstPosition));
  if (entries.length > 0) checkNotSuperseded(federation, certificate!, firstPosition);
  checkBodies(federation, entries);
  return entries;
}

/** A page of this federation, whose bodies may be withheld. If it is empty, it has no `computeRoot`, and its certificate is unverified. */
export interface Page {
  entries: Entry[];
  certificate: Certificate | null;
  computeRoot?: ComputeRoot;
}

export function* verifyPageInSteps(federation: Federation, page: Uint8Array, firstPosition: number): Steps<Page> {
  const pageReader = new ByteReader(page);
  const header = formats.PAGE_HEADER.decode(pageReader);
  const entryReader = new ByteReader(pageReader.readBytes(header.entries_length));
  requireCondition(!pageReader.hasBytes(), "malformed", "the page has trailing bytes");
  const message = `the page starts at ${header.first_position}; expected ${firstPosition}`;
  requireCondition(header.first_position === firstPosition, "position", message);
  const { certificate, multiproof } = header;
  if (certificate) federation.checkCommittee(certificate);
  if (!entryReader.hasBytes()) return { entries: [], certificate };
  requireCondition(certificate, "malformed", "the page has entries but no certificate");

  const entries: Entry[] = [];
  const leafHashes: string[] = [];
  while (entryReader.hasBytes()) {
    const entry = decodeEntry(federation, entryReader, firstPosition + entries.length);
    checkPlacement(entry, certificate);
    entries.push(entry);
    leafHashes.push(computeLeafHash(entry));
    if (entries.length % STEP_ENTRY_COUNT === 0) yield;
  }
  const computeRoot = yield* verifyLeafRange(certificate.checkpoint, firstPosition - 1, leafHashes, multiproof);
  yield* federation.verifyCertificateInSteps(certificate);
  return { entries, certificate, computeRoot };
}

/** Checks a statement that the log lacks the events `ids` from position `from` on, and returns its signer, epoch and log size. Throws if it is invalid. */
export function verifyAbsenceStatement(federation: Federation, reply: Record<string, unknown>, from: number, ids: string[]) {
  const serverIndex = U16.parse(reply.server_index, "server_index");
  const [epoch, logSize] = [U64.parse(reply.epoch, "epoch"), U64.parse(reply.log_size, "log_size")];
  const signature = hexToBytes(formats.SIGNATURE.parse(reply.signature, "signature"));
  const writer = new ByteWriter().writeAscii("\x12rampart/absence/v2").writeHex(federation.id);
  for (const value of [epoch, from, logSize]) U64.encode(writer, value);
  const message = U32.encode(writer, ids.length).writeHex(ids.join("")).getBytes();
  const key = federation.findConfiguration().members[serverIndex]?.identity_key;
  requireCondition(key, "unknown_signer", `server_index ${serverIndex} is not in the federation`);
  if (!ed25519.verify(signature, message, hexToBytes(key), { zip215: true })) throw new Error("the signature of the statement is invalid");
  return { serverIndex, epoch, logSize };
}

/** Returns the hash of the entry's Merkle leaf. */
export function computeLeafHash(entry: Entry): string {
  return computeHash((writer) => {
    U64.encode(writer.writeAscii("\x00"), entry.position);
    U32.encode(writer, entry.day);
    if ("event" in entry) formats.VERDICT.encode(writer, entry.verdict).writeHex(entry.id).writeHex(entry.event.signature);
    else U8.encode(writer, formats.DAY_END_TAG).writeHex(entry.id);
  });
}

export function parseReceipt(json: unknown): Receipt {
  const reply = parseObject(json, "receipt");
  const isPending = "id" in reply && "state" in reply && !("code" in reply);
  requireCondition(!isPending, "malformed", "the reply is about a pending event; submit the same event again for its receipt");
  // With a top-level `entry`, a reader could mistake that for the verified one.
  const receipt = "receipt" in reply && !("entry" in reply) ? parseObject(reply.receipt, "receipt") : reply;
  rejectUnknownFields(receipt, ["entry", "proof", "certificate", "order"], "receipt");
  const { entry, proof, certificate, order } = receipt;
  const fields = { ...parseIncludedEntry({ entry, proof }), certificate: formats.CERTIFICATE.parse(certificate, "certificate") };
  return order === undefined ? fields : { ...fields, order: parseIncludedEntry(order) };
}

export function parseIncludedEntry(json: unknown): IncludedEntry {
  const fields = parseObject(json, "order");
  rejectUnknownFields(fields, ["entry", "proof"], "order");
  const { entry, proof } = fields;
  const entryCodec = "day_end" in parseObject(entry, "entry") ? formats.DAY_END_ENTRY : formats.EVENT_ENTRY;
  return {
    // `verifyContent` checks that `kind` matches the form.
    entry: entryCodec.parse(entry, "entry") as Entry,
    proof: formats.PROOF.parse(proof, "proof"),
  };
}

export function decodeEntry(federation: Federation, reader: ByteReader, position: number): Entry {
  const day = U32.decode(reader);
  const tag = U8.decode(reader);
  if (tag === formats.DAY_END_TAG) {
    const dayEnd = formats.DAY_END.decode(reader);
    return { position, day, kind: "day_end", id: computeDayEndId(dayEnd), day_end: dayEnd };
  }
  const verdict = formats.VERDICT.parse(formats.VERDICTS[tag & ~formats.STUB_TAG_BIT], "verdict");
  const header = formats.EVENT_HEADER.decode(reader);
  const bodyLength = U16.decode(reader);
  const signature = formats.SIGNATURE.decode(reader);
  const bytes = reader.readBytes(tag & formats.STUB_TAG_BIT ? 32 : bodyLength);
  const event =
    tag & formats.STUB_TAG_BIT
      ? Object.assign(header, { body: null, body_length: bodyLength, body_hash: bytesToHex(bytes), signature })
      : Object.assign(header, { body: bytesToHex(bytes), body_hash: hashBytes(bytes), signature });
  if (event.body === null) checkEventContent(event);
  return dropBody(federation, { position, day, kind: event.kind, id: computeEventId(federation, event), event, verdict });
}

function computeDayEndId(dayEnd: DayEndEntry["day_end"]): string {
  return computeHash((writer) => formats.DAY_END.encode(writer.writeAscii("rampart/day_end/v1"), dayEnd));
}

function* verifyContent(federation: Federation, entry: Entry): Steps<void> {
  const checkKindAndId = (kind: string, id: string) => {
    requireCondition(entry.kind === kind, "kind", `entry kind is ${entry.kind}, but its content is a ${kind}`);
    requireCondition(entry.id === id, "id", `entry id is ${entry.id}, but its content hashes to ${id}`);
  };
  if ("event" in entry) {
    checkEventContent(entry.event);
    checkKindAndId(entry.event.kind, computeEventId(federation, entry.event));
    verifyEventSignature(federation, entry.event);
    return;
  }
  checkKindAndId("day_end", computeDayEndId(entry.day_end));
  const { day, proof_digest: proofDigest, quorum } = entry.day_end.certificate;
  try {
    const content = U32.encode(new ByteWriter(), day).writeHex(proofDigest).getBytes();
    yield* federation.verifyQuorumInSteps("rampart/day/v1", content, quorum, federation.findConfiguration(entry.position));
  } catch (error) {
    throw new VerificationError("day_certificate", `the day certificate is invalid: ${(error as Error).message}`);
  }
}

/** Checks that the entry's position, verdict and day are possible under the checkpoint. */
export function checkPlacement(entry: Entry, { checkpoint }: Certificate): void {
  const { position, day } = entry;
  const isInLog = position >= 1 && position <= checkpoint.log_size;
  requireCondition(isInLog, "position", `position ${position} is outside the log of size ${checkpoint.log_size}`);
  if ("event" in entry) {
    const { kind, expiry_position: expiryPosition } = entry.event;
    const isPossible = POSSIBLE_VERDICTS[kind].includes(entry.verdict);
    requireCondition(isPossible, "verdict", `verdict ${entry.verdict} is impossible for a ${kind}`);
    requireCondition(kind !== "control" || entry.event.body !== null || isRejected(entry), "malformed", "an authorized control event lacks its body");
    requireCondition(position <= expiryPosition, "position", `position ${position} is after expiry_position`);
    requireCondition(day <= checkpoint.day, "day", `day ${day} is after the checkpoint's day ${checkpoint.day}`);
  } else {
    const isPossible = day === entry.day_end.certificate.day && day < checkpoint.day;
    requireCondition(isPossible, "day", `day ${day} contradicts the day certificate or the checkpoint`);
  }
}
