// The structures of docs/formats.md. Field names are those of the JSON forms.

import { defineEnum, defineHex, defineList, defineOption, defineStruct, parseObject, TEXT, U8, U16, U32, U64 } from "./codec.js";
import type { Codec, ValueOf } from "./codec.js";
import { requireCondition } from "./errors.js";

export const MAX_BODY_BYTES = 16_384;
export const DAY_END_TAG = 255;
/** Is set in the binary tag of a stub. */
export const STUB_TAG_BIT = 64;

const BYTES_32 = defineHex(32);
const BLS_KEY = defineHex(96);
const BLS_SIGNATURE = defineHex(48);
export const SIGNATURE = defineHex(64);
export const PROOF = defineList(BYTES_32);

export const SERVERS = defineList(
  defineStruct({
    name: TEXT,
    identity_key: BYTES_32,
    certificate_key: BLS_KEY,
    proof_of_possession: BLS_SIGNATURE,
    coin_key: BLS_KEY,
  }),
);

const EVENT_KINDS = ["registration", "vote", "post", "moderation", "control"] as const;
const HEADER_FIELDS = {
  version: U8,
  account: BYTES_32,
  kind: defineEnum(EVENT_KINDS),
  expiry_position: U64,
  nonce: defineHex(8),
};
/** The fields that precede `body_length` in a binary event. */
export const EVENT_HEADER = defineStruct(HEADER_FIELDS);
/** The JSON form only. */
export const EVENT = defineStruct({ ...HEADER_FIELDS, body: defineHex(), body_hash: BYTES_32, signature: SIGNATURE });
const NULL: Codec<null> = {
  parse(value, path) {
    requireCondition(value === null, "malformed", `${path} must be null`);
    return null;
  },
  encode: (writer) => writer,
  decode: () => null,
};
/** The JSON forms only. */
const STUB = defineStruct({ ...HEADER_FIELDS, body: NULL, body_length: U16, body_hash: BYTES_32, signature: SIGNATURE });
const LOGGED_EVENT: Codec<LoggedEvent> = { ...EVENT, parse: (value, path) => (parseObject(value, path).body === null ? STUB : EVENT).parse(value, path) };

const QUORUM = defineStruct({ signers: defineHex(), signature: BLS_SIGNATURE });
export const CHECKPOINT = defineStruct({
  commit_index: U64,
  gc_round: U64,
  log_size: U64,
  log_root: BYTES_32,
  day: U32,
  committee_digest: BYTES_32,
  resume_digest: BYTES_32,
});
export const CERTIFICATE = defineStruct({ checkpoint: CHECKPOINT, quorum: QUORUM });
export const DAY_END = defineStruct({
  certificate: defineStruct({ day: U32, proof_digest: BYTES_32, quorum: QUORUM }),
  coin: BYTES_32,
});

/** In the order of their tags. */
export const VERDICTS = [
  "accepted",
  "unknown_account",
  "account_too_young",
  "already_registered",
  "unauthorized",
  "body_too_large",
  "insufficient_work",
  "approved",
  "enacted",
] as const;
export const VERDICT = defineEnum(VERDICTS);
const ENTRY_FIELDS = { position: U64, day: U32, kind: defineEnum([...EVENT_KINDS, "day_end"]), id: BYTES_32 };
/** The JSON forms only. */
export const EVENT_ENTRY = defineStruct({ ...ENTRY_FIELDS, event: LOGGED_EVENT, verdict: VERDICT });
export const DAY_END_ENTRY = defineStruct({ ...ENTRY_FIELDS, day_end: DAY_END });
/** What precedes the entries of a binary page. */
export const PAGE_HEADER = defineStruct({
  first_position: U64,
  certificate: defineOption(CERTIFICATE),
  multiproof: PROOF,
  entries_length: U32,
});

export const SERVER_STATE = defineEnum(["current", "no_quorum", "catching_up", "halted"]);
export const EVIDENCE_OUTCOME = defineEnum(["consistent", "outdated", "pending", "conflicting"]);

export type ServerState = ValueOf<typeof SERVER_STATE>;
export type EvidenceOutcome = ValueOf<typeof EVIDENCE_OUTCOME>;
export type EventKind = (typeof EVENT_KINDS)[number];
export type Verdict = (typeof VERDICTS)[number];
/** A signed event: the body of `POST /v1/events`. `body` is hex. */
export type SignedEvent = ValueOf<typeof EVENT>;
/** An event whose body a server does not have. `classifyBody` tells why. */
export type EventStub = ValueOf<typeof STUB>;
/** `event.body === null` tells the two forms apart. */
export type LoggedEvent = SignedEvent | EventStub;
export type Quorum = ValueOf<typeof QUORUM>;
export type Checkpoint = ValueOf<typeof CHECKPOINT>;
export type Certificate = ValueOf<typeof CERTIFICATE>;
export type EventEntry = ValueOf<typeof EVENT_ENTRY> & { kind: EventKind };
export type DayEndEntry = ValueOf<typeof DAY_END_ENTRY> & { kind: "day_end" };
/** `entry.kind`, or `"event" in entry`, tells the two forms apart. */
export type Entry = EventEntry | DayEndEntry;

/** The proof that an entry is saved. */
export interface Receipt<E extends Entry = Entry> {
  entry: E;
  proof: string[];
  certificate: Certificate;
  /** The order for which the entry is a stub, under the same certificate. */
  order?: IncludedEntry;
}

/** An entry with its audit path. */
export interface IncludedEntry {
  entry: Entry;
  proof: string[];
}
