// Account keys, and the signing and verification of events.

import type { KeyObject } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { bytesToHex, ByteWriter, computeHash, hashBytes, nodeProcess } from "./bytes.js";
import { U16 } from "./codec.js";
import { requireCondition } from "./errors.js";
import type { Federation } from "./federation.js";
import { EVENT, EVENT_HEADER, type EventKind, type LoggedEvent, MAX_BODY_BYTES, type SignedEvent } from "./formats.js";

/** Its Ed25519 is over ten times as fast as the portable one. */
const nodeCrypto = nodeProcess?.getBuiltinModule?.("node:crypto");
const encodeBase64Url = (hex: string) => Buffer.from(hex, "hex").toString("base64url");
const buildJsonWebKey = (publicKey: string) => ({ kty: "OKP", crv: "Ed25519", x: encodeBase64Url(publicKey) });

export interface EventContent {
  kind: EventKind;
  /** At most 16 KiB. A string is encoded as UTF-8. */
  body?: Uint8Array | string;
}

export interface SigningOptions extends EventContent {
  /** The last position that the event can take. */
  expiryPosition: number;
  /** 8 bytes in hex. The default is random. */
  nonce?: string;
}

/** An account's Ed25519 key. */
export class Account {
  /** The public key, in hex. */
  readonly key: string;
  readonly #secretSeed: Uint8Array;
  #nativeKey?: KeyObject;

  /** Takes the `secret_seed` of a key file, in hex. The default is a new random account. */
  constructor(secretSeed: string = bytesToHex(randomBytes(32))) {
    this.#secretSeed = hexToBytes(secretSeed);
    this.key = bytesToHex(ed25519.getPublicKey(this.#secretSeed));
  }

  /** Returns the secret in hex, for storage. */
  exportSecretSeed(): string {
    return bytesToHex(this.#secretSeed);
  }

  /** Signs an event without a network. */
  signEvent(federation: Federation, options: SigningOptions): SignedEvent {
    const unsigned = buildUnsignedEvent(this.key, options);
    const message = writeSignedBytes(new ByteWriter(), federation, unsigned).getBytes();
    this.#nativeKey ??= nodeCrypto?.createPrivateKey({ format: "jwk", key: { ...buildJsonWebKey(this.key), d: encodeBase64Url(this.exportSecretSeed()) } });
    const signature = nodeCrypto?.sign(null, message, this.#nativeKey!) ?? ed25519.sign(message, this.#secretSeed);
    return { ...unsigned, signature: bytesToHex(signature) };
  }
}

function buildUnsignedEvent(account: string, options: SigningOptions): Omit<SignedEvent, "signature"> {
  const { kind, expiryPosition, nonce = bytesToHex(randomBytes(8)), body: content = "" } = options;
  const isBodyValid = typeof content === "string" || content instanceof Uint8Array;
  requireCondition(isBodyValid, "malformed", "body must be a string or a Uint8Array");
  const body = typeof content === "string" ? utf8ToBytes(content) : content;
  checkBodySize(body.length);
  const fields = { version: 1, account, kind, expiry_position: expiryPosition, nonce };
  return { ...EVENT_HEADER.parse(fields, "event"), body: bytesToHex(body), body_hash: hashBytes(body) };
}

/** Returns the ID of a well-formed event. */
export function computeEventId(federation: Federation, event: LoggedEvent): string {
  return computeHash((writer) => writeSignedBytes(writer, federation, event));
}

/** Returns the number of leading zero bits of an event's ID. */
export function countWorkBits(id: string): number {
  return 256 - BigInt(`0x${id}`).toString(2).length;
}

/** Tries 256 random nonces, and returns one with which the event's ID has `workBits`. An ID omits the signature, so this needs no secret key. */
export function findNonce(federation: Federation, account: string, options: SigningOptions, workBits: number): string | undefined {
  const event = { ...buildUnsignedEvent(account, options), signature: "" };
  for (let lastByte = 0; lastByte < 256; lastByte++) {
    event.nonce = event.nonce.slice(0, 14) + lastByte.toString(16).padStart(2, "0");
    if (countWorkBits(computeEventId(federation, event)) >= workBits) return event.nonce;
  }
  return undefined;
}

/** Checks the JSON of an event as a server does, and returns the event. */
export function verifyEvent(federation: Federation, json: unknown): SignedEvent {
  const event = EVENT.parse(json, "event");
  checkEventContent(event);
  verifyEventSignature(federation, event);
  return event;
}

/** Checks the version, the body's size and the body's hash. */
export function checkEventContent(event: LoggedEvent): void {
  requireCondition(event.version === 1, "malformed", `event version is ${event.version}; expected 1`);
  checkBodySize(getBodyLength(event));
  if (event.body === null) return requireCondition(event.body_length > 0, "malformed", "an event with an empty body cannot be a stub");
  requireCondition(hashBytes(hexToBytes(event.body)) === event.body_hash, "body_hash", "body_hash is not the hash of body");
}

export function verifyEventSignature(federation: Federation, event: LoggedEvent): void {
  const key = hexToBytes(event.account);
  const message = writeSignedBytes(new ByteWriter(), federation, event).getBytes();
  const signature = hexToBytes(event.signature);
  // The native check accepts a subset of ZIP 215, so only its rejections need the portable one.
  const isNativelyValid = nodeCrypto?.verify(null, message, { format: "jwk", key: buildJsonWebKey(event.account) }, signature) ?? false;
  const isValid = isNativelyValid || ed25519.verify(signature, message, key, { zip215: true });
  requireCondition(isValid, "event_signature", "the event's signature is invalid");
  const registersWeakKey = event.kind === "registration" && ed25519.Point.fromBytes(key, true).isSmallOrder();
  requireCondition(!registersWeakKey, "event_signature", "a small-order key cannot register");
}

function checkBodySize(byteCount: number): void {
  const message = `body has ${byteCount} bytes; the limit is ${MAX_BODY_BYTES}`;
  requireCondition(byteCount <= MAX_BODY_BYTES, "malformed", message);
}

type EventFields = Omit<SignedEvent, "signature"> | LoggedEvent;

const getBodyLength = (event: EventFields) => (event.body === null ? event.body_length : event.body.length / 2);

function writeSignedBytes(writer: ByteWriter, federation: Federation, event: EventFields) {
  EVENT_HEADER.encode(writer.writeAscii("\x10rampart/event/v1").writeHex(federation.id), event);
  return U16.encode(writer, getBodyLength(event)).writeHex(event.body_hash);
}
