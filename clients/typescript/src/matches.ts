// One request for a page of a query, and the verification of its reply.

import { ByteReader, defineList, defineOption, defineStruct, U32, U64 } from "./codec.js";
import { type DeliveredLog, formatCursor, getEpoch, isEpochStart } from "./continuity.js";
import { hasFilter, isMatch, type MatchReply, type RequestKind } from "./coverage.js";
import { ApiError, requireCondition } from "./errors.js";
import type { Federation } from "./federation.js";
import { CERTIFICATE, type Certificate, type Checkpoint, type Entry, PAGE_HEADER, PROOF } from "./formats.js";
import { MAX_LARGE_JSON_BYTES } from "./http.js";
import { computePrefixRoot, type ComputeRoot, verifyLeaves } from "./merkle.js";
import { computeRetryDelay } from "./policy.js";
import type { PositionTracker } from "./position.js";
import type { EntryQuery, Matches } from "./search.js";
import type { ServerList } from "./servers.js";
import { type Steps, timeSlicer } from "./steps.js";
import { sleepFor } from "./timers.js";
import { checkPlacement, computeLeafHash, decodeEntry, verifyPageInSteps } from "./verify.js";

/** The server's limit on `limit`. */
const MAX_PAGE_ENTRY_COUNT = 10_000;
const PAGE_OPTIONS = { headers: { Accept: "application/vnd.rampart.entries.v1" }, maxBytes: MAX_LARGE_JSON_BYTES };
const MATCH_PAGE_HEADER = defineStruct({ next: U64, positions: defineList(U64), certificate: defineOption(CERTIFICATE), multiproof: PROOF, entries_length: U32 });
const POSITIONS_HEADERS = { Accept: `application/vnd.rampart.positions.v1, ${PAGE_OPTIONS.headers.Accept}` };

export interface MatchRequest {
  url: string;
  kind: RequestKind;
  maxBytes: number;
  waitMs: number;
  /** The checkpoint of the query's cursor, if this server has sent it earlier in the same read. */
  cursorCheckpoint?: Checkpoint;
  startTime: number;
  hasHeaders: boolean;
}

/** Checks a page with verified `entries`, which ascend, against its query. */
export function checkMatches(query: EntryQuery, entries: Entry[], next: number, logSize: number, isCurrent: boolean): Matches {
  const isAscending = query.order !== "desc";
  const from = query.from ?? (isAscending ? 1 : logSize);
  const end = isAscending ? Math.max(from, Math.min(query.to ?? logSize, logSize) + 1) : Math.min(from, (query.to ?? 1) - 1);
  const measureDistance = (position: number) => (isAscending ? position - from : from - position);
  requireCondition(measureDistance(next) >= 0 && measureDistance(next) <= measureDistance(end), "position", `next is ${next}; expected ${from} to ${end}`);
  const isExpected = (entry: Entry) => measureDistance(entry.position) >= 0 && measureDistance(entry.position) < measureDistance(next) && isMatch(query, entry);
  requireCondition(entries.length <= (query.limit ?? Infinity) && entries.every(isExpected), "position", "the page has an entry that was not requested");
  const isComplete = next === end && (!isAscending || isCurrent || next > (query.to ?? Infinity));
  requireCondition(next !== from || isComplete, "position", "the page does not advance; the server may lack that position");
  return { entries: isAscending ? entries : entries.reverse(), next, isComplete };
}

function* verifyEntries(federation: Federation, header: ReturnType<typeof MATCH_PAGE_HEADER.decode>, reader: ByteReader): Steps<Pick<MatchReply, "entries" | "computeCursor">> {
  const { positions, certificate, multiproof } = header;
  const entries: Entry[] = [];
  for (const position of positions) {
    requireCondition(certificate && position > (entries.at(-1)?.position ?? 0), "malformed", "the page has no certificate, or its positions do not ascend");
    entries.push(decodeEntry(federation, reader, position));
    checkPlacement(entries.at(-1)!, certificate);
    yield;
  }
  requireCondition(!reader.hasBytes(), "malformed", "the page has trailing bytes");
  if (!certificate) return { entries };
  const leaves = entries.map((entry) => ({ index: entry.position - 1, hash: computeLeafHash(entry) }));
  const { checkpoint } = certificate;
  const paths = leaves.length > 0 ? verifyLeaves(checkpoint, leaves, multiproof) : [];
  yield* federation.verifyCertificateInSteps(certificate);
  const computeCursor = (position: number) => {
    const index = positions.lastIndexOf(position);
    if (index < 0) return undefined;
    return formatCursor(federation, { position, epoch: getEpoch(checkpoint), logRoot: computePrefixRoot(checkpoint, position - 1, leaves[index]!.hash, paths[index]!) });
  };
  return { entries, computeCursor };
}

/** Sends the requests for one page, which continues `log`. */
export class MatchRequester {
  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
    private readonly positionTracker: PositionTracker,
    private readonly log: DeliveredLog | undefined,
  ) {}

  /** An overloaded server is asked once more, after its `Retry-After`. */
  fetchReply(request: MatchRequest, query: EntryQuery, signal: AbortSignal): Promise<MatchReply> {
    const { order, from, to } = query;
    const requestPage = () => this.requestPage(request, request.kind === "scan" ? { order, from, to, limit: MAX_PAGE_ENTRY_COUNT } : query, signal);
    return requestPage().catch((error: unknown) => {
      if (!(error instanceof ApiError && error.code === "overloaded")) throw error;
      return sleepFor(computeRetryDelay(error), signal).then(requestPage);
    });
  }

  private async requestPage(request: MatchRequest, query: EntryQuery, signal: AbortSignal): Promise<MatchReply> {
    const [{ federation, positionTracker, log }, { url, maxBytes, waitMs, cursorCheckpoint }] = [this, request];
    const { account, kind, verdict, day, bodyPrefix = "", order, from, to, limit } = query;
    // Even an empty `body_prefix` selects the page of matches.
    const parameters = { account, kind, verdict, day, body_prefix: bodyPrefix, order, from, to, limit, max_bytes: maxBytes, wait_ms: waitMs };
    const pairs = Object.entries(parameters).flatMap(([name, value]) => (value === undefined ? [] : [`${name}=${encodeURIComponent(value)}`]));
    const options = { ...PAGE_OPTIONS, ...(request.kind === "positions" && { headers: POSITIONS_HEADERS }), signal, waitMs, onHeaders: () => (request.hasHeaders = true) };
    const { body, state, isCurrent } = await this.servers.sendRequest(url, `/v1/entries?${pairs.join("&")}`, options);
    const reader = new ByteReader(body);
    const header = MATCH_PAGE_HEADER.decode(reader);
    requireCondition(header.positions.length <= MAX_PAGE_ENTRY_COUNT, "malformed", `the page has over ${MAX_PAGE_ENTRY_COUNT} positions`);
    const certificate: Certificate | null = header.certificate;
    if (certificate) await positionTracker.checkCommittee(url, certificate, signal);
    // Servers before 0.5.0 always send the entries.
    const hasEntries = request.kind !== "positions" || header.entries_length > 0;
    const { entries, computeCursor } = hasEntries ? await timeSlicer.runSteps(verifyEntries(federation, header, reader), signal) : { entries: [] };
    await positionTracker.updateBodyPolicy(url, entries, signal);
    // Without entries, only a newer or longer log costs a pairing check. That of an honest witness is valid anyway.
    if (certificate) await timeSlicer.runSteps(positionTracker.recordCertificate(certificate), signal);
    const isLonger = certificate && certificate.checkpoint.log_size > positionTracker.getKnownPosition();
    if (isLonger && !hasEntries) await timeSlicer.runSteps(federation.verifyCertificateInSteps(certificate), signal);
    // Within one epoch and committee, a server's log only grows.
    const isSameLog = ({ checkpoint }: Certificate) => cursorCheckpoint?.committee_digest === checkpoint.committee_digest && getEpoch(cursorCheckpoint) === getEpoch(checkpoint);
    if (hasEntries && certificate && log && !isSameLog(certificate)) await this.checkCursor(url, log, certificate, signal);
    const logSize = certificate?.checkpoint.log_size ?? 0;
    // The newest entries of any other server may be old.
    if (!isCurrent && (from === undefined ? order === "desc" : from > logSize)) throw new ApiError(503, "unavailable", `${url} is not in state current`);
    const firstPosition = from ?? (order === "desc" ? logSize : 1);
    // A server that has yet to reach a certified position is asked again.
    const isLagging = firstPosition > logSize && firstPosition <= positionTracker.getKnownPosition() && order === "desc" && header.next === firstPosition && header.positions.length === 0;
    const matches = isLagging ? { entries: [], next: firstPosition, isComplete: false } : checkMatches(query, entries, header.next, logSize, isCurrent);
    const replyKind = hasEntries ? (hasFilter(query) ? "matches" : "scan") : "positions";
    requireCondition(replyKind !== "scan" || entries.length === Math.abs(matches.next - firstPosition), "position", "the page omits an entry");
    return { ...matches, url, kind: replyKind, state, from: firstPosition, positions: header.positions, certificate, computeCursor, isFull: header.entries_length >= maxBytes, maxBytes, durationMs: performance.now() - request.startTime };
  }

  /** Throws unless the log of a server, which has the verified `certificate`, lags or extends `log`. */
  private async checkCursor(url: string, log: DeliveredLog, certificate: Certificate, signal: AbortSignal): Promise<void> {
    const { federation, positionTracker } = this;
    let computeRoot: ComputeRoot | undefined;
    if (certificate.checkpoint.log_size >= log.firstPosition) {
      const { body } = await this.servers.sendRequest(url, `/v1/entries?from=${log.firstPosition}&limit=1`, { ...PAGE_OPTIONS, signal });
      certificate = PAGE_HEADER.decode(new ByteReader(body)).certificate ?? certificate;
      await positionTracker.checkCommittee(url, certificate, signal);
      ({ computeRoot } = await timeSlicer.runSteps(verifyPageInSteps(federation, body, log.firstPosition), signal));
      requireCondition(computeRoot, "position", "the page lacks a certified entry");
    }
    const conflict = log.findConflict(certificate, computeRoot);
    // Anyone can assemble an epoch's first certificate from the files of an abandoned resume.
    if (conflict && isEpochStart(certificate.checkpoint)) throw new Error(`the server's log differs before position ${log.firstPosition}`);
    // A later epoch may have restored the entries.
    if (conflict) await positionTracker.refreshEpoch(signal);
    await positionTracker.recordEpoch(certificate, signal);
    if (conflict) throw conflict;
  }
}
