// Account keys, and the signing and verification of events.

import type { KeyObject } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { bytesToHex, ByteWriter, computeHash, hashBytes, nodeProcess } from "./bytes.js";
import { U16 } from "./codec.js";
import { requireCondition } from "./errors.js";
import type { Federation } from "./federation.js";
import { EVENT, EVENT_HEADER, type EventKind, MAX_BODY_BYTES, type SignedEvent } from "./formats.js";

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
    const { kind, expiryPosition, nonce = bytesToHex(randomBytes(8)), body: content = "" } = options;
    const isBodyValid = typeof content === "string" || content instanceof Uint8Array;
    requireCondition(isBodyValid, "malformed", "body must be a string or a Uint8Array");
    const body = typeof content === "string" ? utf8ToBytes(content) : content;
    checkBodySize(body.length);
    const fields = { version: 1, account: this.key, kind, expiry_position: expiryPosition, nonce };
    const unsigned = { ...EVENT_HEADER.parse(fields, "event"), body: bytesToHex(body), body_hash: hashBytes(body) };
    const message = writeSignedBytes(new ByteWriter(), federation, unsigned).getBytes();
    this.#nativeKey ??= nodeCrypto?.createPrivateKey({ format: "jwk", key: { ...buildJsonWebKey(this.key), d: encodeBase64Url(this.exportSecretSeed()) } });
    const signature = nodeCrypto?.sign(null, message, this.#nativeKey!) ?? ed25519.sign(message, this.#secretSeed);
    return { ...unsigned, signature: bytesToHex(signature) };
  }
}

/** Returns the ID of a well-formed event. */
export function computeEventId(federation: Federation, event: SignedEvent): string {
  return computeHash((writer) => writeSignedBytes(writer, federation, event));
}

/** Checks the JSON of an event as a server does, and returns the event. */
export function verifyEvent(federation: Federation, json: unknown): SignedEvent {
  const event = EVENT.parse(json, "event");
  checkEventContent(event);
  verifyEventSignature(federation, event);
  return event;
}

/** Checks the version, the body's size and the body's hash. */
export function checkEventContent({ version, body, body_hash: bodyHash }: SignedEvent): void {
  requireCondition(version === 1, "malformed", `event version is ${version}; expected 1`);
  checkBodySize(body.length / 2);
  requireCondition(hashBytes(hexToBytes(body)) === bodyHash, "body_hash", "body_hash is not the hash of body");
}

export function verifyEventSignature(federation: Federation, event: SignedEvent): void {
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

function writeSignedBytes(writer: ByteWriter, federation: Federation, event: Omit<SignedEvent, "signature">) {
  EVENT_HEADER.encode(writer.writeAscii("\x10rampart/event/v1").writeHex(federation.id), event);
  return U16.encode(writer, event.body.length / 2).writeHex(event.body_hash);
}
