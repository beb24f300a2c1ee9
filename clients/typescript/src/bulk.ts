// The binary form of a submission, and the frames of its reply.

import { dropRejectedBody } from "./bodies.js";
import { ByteWriter } from "./bytes.js";
import { ByteReader, defineEnum, defineList, defineOption, defineStruct, U8, U16, U32, U64, type ValueOf } from "./codec.js";
import { ApiError, requireCondition } from "./errors.js";
import { verifyEventSignature } from "./event.js";
import type { Federation } from "./federation.js";
import { CERTIFICATE, EVENT_HEADER, type EventEntry, PROOF, type Receipt, SERVER_STATE, SIGNATURE, type SignedEvent, VERDICT } from "./formats.js";
import { verifyLeaves } from "./merkle.js";
import type { Steps } from "./steps.js";
import { checkPlacement, computeLeafHash } from "./verify.js";

/** The status and code of each refusal byte. */
const REFUSALS: Record<number, [number, string]> = {
  2: [400, "invalid_event"],
  3: [400, "invalid_signature"],
  4: [400, "expiry_too_far"],
  5: [413, "too_large"],
  6: [410, "expired"],
  7: [429, "overloaded"],
  8: [503, "unavailable"],
  12: [503, "storage_error"],
  13: [400, "unauthorized"],
  14: [503, "history_pruned"],
  16: [400, "account_refused"],
};
const FRAME_HEADER = defineStruct({ position: U64, day: U32, state: SERVER_STATE, kind: defineEnum(["saved", "refused", "unknown"]) });
const PLACEMENT = defineStruct({ eventIndex: U16, position: U64, day: U32, verdict: VERDICT, signature: defineOption(SIGNATURE) });
const SAVED_GROUP = defineStruct({ certificate: CERTIFICATE, placements: defineList(PLACEMENT), multiproof: PROOF });

export interface IdentifiedEvent {
  id: string;
  event: SignedEvent;
}

/** An unverified frame. Without `group` and `error`, its events are still pending. */
export interface Frame {
  state: string;
  eventIndexes: number[];
  group?: ValueOf<typeof SAVED_GROUP>;
  error?: ApiError;
}

/** Returns the size of the binary form of `event`. */
export const countEventBytes = (event: SignedEvent) => 116 + event.body.length / 2;

export function encodeEvents(events: SignedEvent[]): Uint8Array<ArrayBuffer> {
  const writer = new ByteWriter();
  for (const event of events) U16.encode(EVENT_HEADER.encode(writer, event), event.body.length / 2).writeHex(event.signature).writeHex(event.body);
  return writer.getBytes().slice();
}

/** Decodes the frames of a reply while it grows. */
export class FrameDecoder {
  private offset = 0;
  /** The indexes of the events without an outcome. */
  readonly openIndexes: Set<number>;

  constructor(eventCount: number) {
    this.openIndexes = new Set(Array(eventCount).keys());
  }

  /** Returns the next frame of `body`, which is the reply so far, if that frame is complete. */
  decodeNext(body: Uint8Array): Frame | undefined {
    const bytes = body.subarray(this.offset);
    const length = bytes.length < 4 ? Infinity : 4 + U32.decode(new ByteReader(bytes));
    if (bytes.length < length) return undefined;
    this.offset += length;
    const reader = new ByteReader(bytes.subarray(4, length));
    const { state, kind } = FRAME_HEADER.decode(reader);
    const group = kind === "saved" ? SAVED_GROUP.decode(reader) : undefined;
    const refusal = kind === "refused" ? (REFUSALS[U8.decode(reader)] ?? REFUSALS[8]) : undefined;
    const eventIndexes = group?.placements.map(({ eventIndex }) => eventIndex) ?? defineList(U16).decode(reader);
    requireCondition(eventIndexes.length > 0 && !reader.hasBytes(), "malformed", "a frame has no outcome, or has trailing bytes");
    requireCondition(eventIndexes.every((index) => this.openIndexes.delete(index)), "malformed", "an event index is repeated or outside the request");
    return { state, eventIndexes, group, error: refusal && new ApiError(...refusal, `${refusal[1]}: the server has refused the event`) };
  }
}

/** Checks a frame of saved `events`, which are verified and distinct, and returns a receipt for each placement. */
export function* verifyGroupInSteps(federation: Federation, group: NonNullable<Frame["group"]>, events: IdentifiedEvent[]): Steps<Receipt<EventEntry>[]> {
  const { certificate, placements, multiproof } = group;
  const entries: EventEntry[] = [];
  const leaves = [];
  for (const { eventIndex, position, day, verdict, signature } of placements) {
    const { id, event } = events[eventIndex]!;
    const entry = { position, day, kind: event.kind, id, event: { ...event, signature: signature ?? event.signature }, verdict };
    if (signature) verifyEventSignature(federation, entry.event);
    requireCondition(position > (entries.at(-1)?.position ?? 0), "malformed", "placements are not in ascending position");
    checkPlacement(entry, certificate);
    entries.push(dropRejectedBody(federation, entry));
    leaves.push({ index: position - 1, hash: computeLeafHash(entry) });
    yield;
  }
  const proofs = verifyLeaves(certificate.checkpoint, leaves, multiproof);
  yield* federation.verifyCertificateInSteps(certificate);
  return entries.map((entry, index) => ({ entry, proof: proofs[index]!, certificate }));
}
