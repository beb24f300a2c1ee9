// A certified log of any size for a federation of any size, built from docs/formats.md without the client's code.

import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import type { IncomingMessage, ServerResponse } from "node:http";
import { join } from "node:path";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { ByteReader } from "../src/codec.js";
import { CERTIFICATE } from "../src/formats.js";
import { Federation, type Genesis } from "../src/index.js";
import { REPOSITORY_DIRECTORY } from "./support.js";

type Part = Uint8Array | string;

const concatenate = (...parts: Part[]) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const computeHash = (...parts: Part[]) => createHash("sha256").update(concatenate(...parts)).digest();
const decodeHex = (hex: string) => Buffer.from(hex, "hex");
const encodeU32 = (value: number) => new Uint8Array(Uint32Array.of(value).buffer);
const encodeU64 = (value: number) => new Uint8Array(BigUint64Array.of(BigInt(value)).buffer);
const findSplit = (start: number, end: number) => start + 2 ** Math.ceil(Math.log2(end - start) - 1);

/** A log of accepted votes. Server `i` has the secret certificate key `i + 1`, and each byte of its secret identity key is `i`. The first quorum of servers signs. */
export class SyntheticLog {
  readonly federation: Federation;
  private readonly entries: Buffer[] = [];
  private readonly subtreeHashes = new Map<string, Buffer>();
  private readonly certificate: Buffer;

  /** Entries from `forkPosition` differ from those of other logs. */
  constructor(serverCount: number, entryCount: number, bodyByteCount = 40, { commitIndex = 1, forkPosition = Infinity } = {}) {
    const genesis = JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, "docs/vectors/genesis.json"), "utf8")) as Genesis;
    const servers = Array.from({ length: serverCount }, (_, index) => {
      const identityKey = Buffer.from(ed25519.getPublicKey(Buffer.alloc(32, index))).toString("hex");
      return { ...genesis.servers[0], identity_key: identityKey, certificate_key: bls12_381.G2.Point.BASE.multiplyUnsafe(BigInt(index + 1)).toHex() };
    });
    this.federation = new Federation({ ...genesis, servers });
    for (let position = 1; position <= entryCount; position++) this.appendVote(position, bodyByteCount + Number(position >= forkPosition));
    this.certificate = this.signCheckpoint(serverCount, commitIndex);
  }

  /** Answers `GET /v1/entries`, and returns the request's `max_bytes`. */
  servePage(request: IncomingMessage, response: ServerResponse): number {
    response.setHeader("Rampart-State", "current").end(this.buildRequestedPage(request));
    return Number(new URL(request.url!, "http://127.0.0.1").searchParams.get("max_bytes"));
  }

  /** Returns the page for `request`, which ends with the entry that reaches its `max_bytes`. */
  buildRequestedPage(request: IncomingMessage): Buffer {
    const readNumber = (name: string) => Number(new URL(request.url!, "http://127.0.0.1").searchParams.get(name));
    return this.buildPage(readNumber("from"), Math.min(readNumber("limit"), Math.ceil(readNumber("max_bytes") / this.entries[0]!.length)));
  }

  /** Returns the reply of `GET /v1/checkpoint`. */
  buildCheckpointReply(): string {
    return JSON.stringify({ certificate: CERTIFICATE.decode(new ByteReader(this.certificate)) });
  }

  buildPage(firstPosition: number, limit: number): Buffer {
    const [first, last] = [firstPosition - 1, Math.min(firstPosition - 1 + limit, this.entries.length)];
    const listHashes = (start: number, end: number): Buffer[] => {
      if (end <= first || start >= last) return [this.hashSubtree(start, end)];
      if (start >= first && end <= last) return [];
      return [...listHashes(start, findSplit(start, end)), ...listHashes(findSplit(start, end), end)];
    };
    const proof = first < last ? listHashes(0, this.entries.length) : [];
    const entries = Buffer.concat(this.entries.slice(first, last));
    const header = concatenate(encodeU64(firstPosition), "\x01", this.certificate, encodeU32(proof.length), ...proof);
    return concatenate(header, encodeU32(entries.length), entries);
  }

  private appendVote(position: number, bodyByteCount: number): void {
    const [account, signature, body] = [Buffer.alloc(32, position), Buffer.alloc(64, position), Buffer.alloc(bodyByteCount, position)];
    const fields = concatenate("\x01", account, "\x01", encodeU64(position), encodeU64(0), encodeU32(body.length).subarray(0, 2));
    const id = computeHash("\x10rampart/event/v1", decodeHex(this.federation.id), fields, computeHash(body));
    const leafHash = computeHash("\x00", encodeU64(position), encodeU32(0), "\x00", id, signature);
    this.entries.push(concatenate(encodeU32(0), "\x00", fields, signature, body));
    this.subtreeHashes.set(`${position - 1}-${position}`, leafHash);
  }

  hashSubtree(start: number, end: number): Buffer {
    const [key, split] = [`${start}-${end}`, findSplit(start, end)];
    const hash = this.subtreeHashes.get(key) ?? computeHash("\x01", this.hashSubtree(start, split), this.hashSubtree(split, end));
    this.subtreeHashes.set(key, hash);
    return hash;
  }

  private signCheckpoint(serverCount: number, commitIndex: number): Buffer {
    const { id, committeeDigest, maxFaultyCount } = this.federation;
    const tree = [encodeU64(this.entries.length), this.hashSubtree(0, this.entries.length)];
    const checkpoint = concatenate(encodeU64(commitIndex), encodeU64(0), ...tree, encodeU32(0), decodeHex(committeeDigest), Buffer.alloc(32));
    const message = concatenate("\x15rampart/checkpoint/v1", decodeHex(id), encodeU64(0), checkpoint);
    const point = bls12_381.shortSignatures.hash(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_");
    const signerCount = serverCount - maxFaultyCount;
    const signature = point.multiply(BigInt((signerCount * (signerCount + 1)) / 2)).toBytes();
    const getSignerBits = (_: unknown, index: number) => 2 ** Math.max(0, Math.min(8, signerCount - 8 * index)) - 1;
    const signers = Uint8Array.from({ length: Math.ceil(serverCount / 8) }, getSignerBits);
    return concatenate(checkpoint, encodeU32(signers.length), signers, signature);
  }
}
