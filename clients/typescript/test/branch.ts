// Mock servers that serve a branch of a small certified log with its chain.

import type { IncomingMessage, RequestListener, ServerResponse } from "node:http";
import type { TestContext } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToHex, ByteWriter, computeHash } from "../src/bytes.js";
import { defineList, defineOption, U16, U32, U64 } from "../src/codec.js";
import { applyChange, computeNextDigest } from "../src/configuration.js";
import { CERTIFICATE, CHECKPOINT, EVENT_HEADER, PAGE_HEADER, PROOF, STUB_TAG_BIT, VERDICTS } from "../src/formats.js";
import type { Certificate, Configuration, EventEntry, EventKind, Receipt, SignedEvent, Transition, Verdict } from "../src/index.js";
import { Account, Client, computeEventId, Federation } from "../src/index.js";
import { computeLeafHash } from "../src/verify.js";
import { sendJson, startServers } from "./mock-servers.js";
import { SyntheticLog } from "./synthetic-log.js";

const ZERO_HASH = "00".repeat(32);
const { genesis } = new SyntheticLog(4, 1).federation;
const account = new Account("07".repeat(32));
const findSplit = (start: number, end: number) => start + 2 ** Math.ceil(Math.log2(end - start) - 1);

export const asksForPositions = (request: IncomingMessage) => Boolean(request.headers.accept?.includes("positions"));
export const createFederation = () => new Federation(genesis);
export const signEvent = (kind: EventKind, body: string | Uint8Array, nonce: number, expiryPosition = 1000) =>
  account.signEvent(createFederation(), { kind, body, expiryPosition, nonce: nonce.toString(16).padStart(16, "0") });

/** An immutable log with its chain. The first quorum of members signs. */
export class Branch {
  entries: EventEntry[] = [];
  transitions: Transition[] = [];
  private configuration: Configuration = createFederation().findConfiguration();
  private secretKeys = [1, 2, 3, 4];
  private commitIndex = 0;
  private certificate?: Certificate;

  private copyWith(fields: object): Branch {
    return Object.assign(new Branch(), this, { commitIndex: this.commitIndex + 1, certificate: undefined }, fields);
  }

  addEvent(event: SignedEvent, verdict: Verdict = "accepted"): Branch {
    const entry = { position: this.entries.length + 1, day: 0, kind: event.kind, id: computeEventId(createFederation(), event), event, verdict };
    return this.copyWith({ entries: [...this.entries, entry] });
  }

  addPosts(body: string, postCount: number): Branch {
    return postCount === 0 ? this : this.addEvent(signEvent("post", body, this.entries.length)).addPosts(body, postCount - 1);
  }

  startEpoch(epoch: number): Branch {
    return this.copyWith({ commitIndex: epoch * 1e12 });
  }

  removeBody(position: number): Branch {
    const createStub = ({ event, ...entry }: EventEntry) => ({ ...entry, event: { ...event, body: null, body_length: event.body!.length / 2 } });
    return this.copyWith({ entries: this.entries.map((entry) => (entry.position === position ? createStub(entry) : entry)) });
  }

  /** Gives the members at `indexes` new keys, adds those that do not exist, and sets `parameters`. */
  activateChange(indexes: number[], parameters: Transition["change"]["parameters"] = {}): Branch {
    const [{ configuration }, secretKeys] = [this, [...this.secretKeys]];
    const members = indexes.map((index) => {
      secretKeys[index] = 10 * this.entries.length + index;
      const key = secretKeys[index].toString(16).padStart(64, "0");
      const certificateKey = bls12_381.G2.Point.BASE.multiplyUnsafe(BigInt(secretKeys[index])).toHex();
      return { ...(configuration.members[index] ?? { ...configuration.members[0]!, id: key }), identity_key: key, certificate_key: certificateKey };
    });
    const change = { number: this.transitions.length + 1, protocol_version: 8, parameters, removed_members: [], members, dealings_digest: members.length > 0 ? ZERO_HASH : null };
    const inputs = computeNextDigest(configuration, change) + ZERO_HASH + ZERO_HASH;
    const resumeDigest = computeHash((writer) => writer.writeAscii("rampart/transition/v1").writeHex(inputs));
    const final = this.addPosts("final", 1);
    const transition = { change, digests: { control_state: ZERO_HASH, sealed_segment: ZERO_HASH }, certificate: final.signCheckpoint(resumeDigest) };
    return final.copyWith({ transitions: [...this.transitions, transition], configuration: applyChange(configuration, change), secretKeys });
  }

  getChain() {
    return { configuration_number: this.transitions.length, configurations: this.transitions };
  }

  /** Returns the header of the first transition after configuration `after` that changes keys, or with `isHandover` false, that keeps them. */
  findHeader(after: number, isHandover = true) {
    const transition = this.transitions.slice(after).find(({ change }) => (change.dealings_digest !== null) === isHandover);
    if (!transition) return undefined;
    const changes = this.transitions.slice(0, transition.change.number).map(({ change }) => change);
    return { next_digest: changes.reduce(applyChange, createFederation().findConfiguration()).digest, digests: transition.digests, certificate: transition.certificate };
  }

  getCertificate(): Certificate {
    return (this.certificate ??= this.signCheckpoint(ZERO_HASH));
  }

  buildReceipt(position: number): Receipt<EventEntry> {
    const listPath = (start: number, end: number, split = findSplit(start, end)): string[] => {
      if (end - start === 1) return [];
      return position <= split ? [...listPath(start, split), this.hashSubtree(split, end)] : [...listPath(split, end), this.hashSubtree(start, split)];
    };
    return { entry: this.entries[position - 1]!, proof: listPath(0, this.entries.length), certificate: this.getCertificate() };
  }

  /** Encodes the page of `query`. Of the filters it supports only `kind`. */
  buildPage(query: URLSearchParams, isPositionsOnly = false): Uint8Array {
    const [from, isDescending, kind] = [Number(query.get("from") ?? 1), query.get("order") === "desc", query.get("kind")];
    const to = Math.min(Number(query.get("to") ?? Infinity), this.entries.length);
    const isSelected = (entry: EventEntry) => (isDescending ? entry.position <= from : entry.position >= from && entry.position <= to) && (kind ?? entry.kind) === entry.kind;
    const matches = (isDescending ? [...this.entries].reverse() : this.entries).filter(isSelected);
    const entries = matches.splice(0, Number(query.get("limit"))).sort((left, right) => left.position - right.position);
    const positions = entries.map(({ position }) => position);
    if (isPositionsOnly) entries.length = 0;
    const listHashes = (start: number, end: number, split = findSplit(start, end)): string[] => {
      if (!positions.some((position) => position > start && position <= end)) return [this.hashSubtree(start, end)];
      return end - start === 1 ? [] : [...listHashes(start, split), ...listHashes(split, end)];
    };
    const [writer, entryWriter, certificate, multiproof] = [new ByteWriter(), new ByteWriter(), this.getCertificate(), entries.length > 0 ? listHashes(0, this.entries.length) : []];
    for (const { day, verdict, event } of entries) {
      U32.encode(entryWriter, day).writeBytes(Uint8Array.of(VERDICTS.indexOf(verdict) | (event.body === null ? STUB_TAG_BIT : 0)));
      U16.encode(EVENT_HEADER.encode(entryWriter, event), event.body === null ? event.body_length : event.body.length / 2).writeHex(event.signature + (event.body ?? event.body_hash));
    }
    const bytes = entryWriter.getBytes();
    if (!query.has("body_prefix")) return PAGE_HEADER.encode(writer, { first_position: from, certificate, multiproof, entries_length: bytes.length }).writeBytes(bytes).getBytes();
    defineList(U64).encode(U64.encode(writer, matches[0]?.position ?? (isDescending ? 0 : Math.max(from, to + 1))), positions);
    return U32.encode(PROOF.encode(defineOption(CERTIFICATE).encode(writer, certificate), multiproof), bytes.length).writeBytes(bytes).getBytes();
  }

  /** Answers `request` as an honest server. It saves no further event. */
  async serveRequest(request: IncomingMessage, response: ServerResponse): Promise<unknown> {
    const { pathname: path, searchParams: query } = new URL(request.url!, "http://127.0.0.1");
    if (path === "/v1/checkpoint") return sendJson(response, 200, { certificate: this.getCertificate() });
    if (path === "/v1/configurations") return sendJson(response, 200, { ...this.getChain(), configurations: this.transitions.slice(Number(query.get("after"))) });
    const header = path === "/v1/proofs/handover" && this.findHeader(Number(query.get("after")));
    if (header) return sendJson(response, 200, header);
    if (path === "/v1/proofs/inclusion") return sendJson(response, 200, this.buildReceipt(Number(query.get("position"))));
    if (path === "/v1/entries") return response.setHeader("Rampart-State", "current").end(this.buildPage(query, asksForPositions(request)));
    const isSubmission = request.method === "POST";
    const id = isSubmission ? computeEventId(createFederation(), JSON.parse((await request.toArray()).join("")) as SignedEvent) : path.split("/").at(-1);
    const entry = this.entries.find((other) => other.id === id);
    if (entry) return sendJson(response, 200, { receipt: this.buildReceipt(entry.position) });
    return isSubmission ? sendJson(response, 202, {}) : sendJson(response, 404, { code: "not_found", first_indexed_position: 1 });
  }

  private hashSubtree(start: number, end: number): string {
    if (end - start === 1) return computeLeafHash(this.entries[start]!);
    const split = findSplit(start, end);
    const children = this.hashSubtree(start, split) + this.hashSubtree(split, end);
    return computeHash((writer) => writer.writeAscii("\x01").writeHex(children));
  }

  private signCheckpoint(resumeDigest: string): Certificate {
    const [logSize, signerCount] = [this.entries.length, this.secretKeys.length - Math.floor((this.secretKeys.length - 1) / 3)];
    const tree = { log_size: logSize, log_root: this.hashSubtree(0, logSize) };
    const checkpoint = { commit_index: this.commitIndex, gc_round: 0, ...tree, day: 0, committee_digest: this.configuration.committeeDigest, resume_digest: resumeDigest };
    const prefix = U64.encode(new ByteWriter().writeAscii("\x15rampart/checkpoint/v1").writeHex(createFederation().id), 0);
    const point = bls12_381.shortSignatures.hash(CHECKPOINT.encode(prefix, checkpoint).getBytes(), "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_");
    const signature = point.multiply(BigInt(this.secretKeys.slice(0, signerCount).reduce((sum, key) => sum + key)));
    return { checkpoint, quorum: { signers: bytesToHex(Uint8Array.of(2 ** signerCount - 1)), signature: signature.toHex() } };
  }
}

/** A log of four founders, with three posts. */
export const founders = new Branch().addPosts("kept", 3);

/** Returns a server that replies after `delayMs` from `branch`, or from its present value if that is a function. */
export function serveBranch(branch: Branch | (() => Branch), delayMs = 0): RequestListener {
  return (request, response) => void setTimeout(() => void (branch instanceof Branch ? branch : branch()).serveRequest(request, response).catch(() => response.destroy()), delayMs);
}

/** Returns `listener` without `GET /v1/proofs/handover`, which release 0.4.0 lacks. */
export function withholdProof(listener: RequestListener): RequestListener {
  return (request, response) => (request.url!.includes("handover") ? sendJson(response, 404, { code: "not_found" }) : listener(request, response));
}

/** Returns a client that knows only the genesis. */
export async function connectClient(context: TestContext, listeners: RequestListener[]): Promise<Client> {
  return new Client(createFederation(), await startServers(context, listeners));
}
