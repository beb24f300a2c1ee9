// The servers that have answered a poll with signers whose chain has yet to arrive. Until it has, the known signers may be retired.
// A claim counts if `f + 1` servers make one, or if its server proves that the known signers have certified a further transition.
// That proof is small whatever the size of the transition.

import type { ChainFollower } from "./chain.js";
import { TRANSITION_HEADER, type TransitionHeader } from "./configuration.js";
import { getEpoch } from "./continuity.js";
import { isTransient } from "./errors.js";
import type { Federation } from "./federation.js";
import type { Checkpoint } from "./formats.js";
import { parseReply, type Reply } from "./http.js";
import { CHAIN_IMPORT_INTERVAL_MS, HEDGE_DELAY_MS, POLL_TIMEOUT_MS, RETRY_DELAY_MS } from "./policy.js";
import type { ServerList } from "./servers.js";
import { type Steps, timeSlicer } from "./steps.js";
import { createSharedController, sleepFor } from "./timers.js";

/** Repeats `request` after each transient error, until `signal` is aborted. It ignores the last error. */
async function retryRequest(request: () => Promise<void>, signal: AbortSignal): Promise<void> {
  while (!signal.aborted && (await request().then(() => false, isTransient))) await sleepFor(RETRY_DELAY_MS, signal);
}

export class SignerClaims {
  /** The unknown `committee_digest` of each server that has not failed to prove it. */
  private readonly claimedDigests = new Map<string, string>();
  private readonly refutedDigests = new Map<string, string>();
  /** For each server that has named known signers, its unverified `commit_index`. */
  private readonly otherReplies = new Map<string, number>();
  /** Those of `otherReplies` that were `current`. */
  private readonly currentUrls = new Set<string>();
  /** The servers that have had a failed request for a checkpoint since their claims were last reopened. */
  private readonly interruptedUrls = new Set<string>();
  /** The servers for which no request for a proof has ended since their last wait began. */
  private readonly unansweredUrls = new Set<string>();
  /** The last reopening of a claim. A wait that has missed its expiry starts again. */
  private reopenTime = -Infinity;
  /** For each server for whose claim a poll has timed out, the progress of the chain at that time. */
  private readonly expiryProgress = new Map<string, string>();
  /** For each server that has proven a claim, the verified final checkpoint of that transition. */
  private readonly proofs = new Map<string, Checkpoint>();
  /** The latest of `proofs` whose transition no server had delivered when its claim expired. */
  private overdueTransition?: Checkpoint;

  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
    private readonly chainFollower: ChainFollower,
    private readonly getKnownEpoch: () => number,
  ) {}

  /** Records the unverified checkpoint with which a server has answered a poll. */
  recordReply(url: string, { committee_digest: digest, commit_index: commitIndex }: Checkpoint, isCurrent: boolean): void {
    for (const map of [this.claimedDigests, this.otherReplies, this.currentUrls]) map.delete(url);
    // An outage may have let the claim expire. Beside a `current` server, a liar could so delay every poll.
    if (this.currentUrls.size === 0 && this.expiryProgress.has(url) && (this.interruptedUrls.delete(url) || this.unansweredUrls.has(url))) {
      this.expiryProgress.delete(url);
      this.reopenTime = performance.now();
    }
    if (isCurrent && this.federation.hasCommittee(digest)) this.currentUrls.add(url);
    if (this.federation.hasCommittee(digest)) this.otherReplies.set(url, commitIndex);
    else if (this.refutedDigests.get(url) !== digest) this.claimedDigests.set(url, digest);
  }

  /** Records that a request for the checkpoint of a server has failed. */
  recordFailure(url: string): void {
    this.interruptedUrls.add(url);
    this.currentUrls.delete(url);
  }

  /** Returns whether the last reply of some server was `current`, with known signers. */
  hasCurrentReply(): boolean {
    return this.currentUrls.size > 0;
  }

  /** Records that the chain of a server lacks the signers of `checkpoint`. */
  refuteClaim(url: string, { committee_digest: digest }: Checkpoint): void {
    this.refutedDigests.set(url, digest);
    if (this.claimedDigests.get(url) === digest) this.claimedDigests.delete(url);
  }

  /** Returns whether a server has a claim that is not proven, refuted or expired. */
  hasOpenClaim(url: string): boolean {
    const digest = this.claimedDigests.get(url);
    return digest !== undefined && !this.federation.hasCommittee(digest) && this.expiryProgress.get(url) !== this.chainFollower.getProgress();
  }

  /**
   * Waits for the chains of the open claims, because one honest server may be the only informed one. The caller keeps their requests open.
   * The claims expire after a poll timeout without a new verified transition, which no liar can forge.
   */
  async waitForClaims(callerSignal: AbortSignal): Promise<void> {
    const urls = [...this.claimedDigests.keys()].filter((url) => this.hasOpenClaim(url));
    if (urls.length === 0) return;
    const [{ chainFollower, federation }, controller] = [this, createSharedController()];
    const { signal } = controller;
    // Otherwise a liar could prolong the wait with real changes of parameters, or withhold a proven one.
    for (const [url] of [...this.otherReplies].sort((left, right) => right[1] - left[1]).slice(0, federation.maxFaultyCount + 1)) {
      void retryRequest(() => chainFollower.downloadChain(url, federation.configurationNumber, signal), signal);
    }
    let [progress, progressTime, queriedDigest] = [chainFollower.getProgress(), performance.now(), ""];
    while (!callerSignal.aborted && urls.some((url) => this.hasOpenClaim(url))) {
      if (progress !== chainFollower.getProgress()) [progress, progressTime] = [chainFollower.getProgress(), performance.now()];
      if (this.reopenTime > progressTime) [progressTime, queriedDigest] = [performance.now(), ""];
      const { committeeDigest } = federation.findConfiguration();
      // Each committee needs its own proofs, which would slow down a chain that keeps arriving.
      const isDue = performance.now() - progressTime >= HEDGE_DELAY_MS || (queriedDigest === "" && !this.hasCredibleClaims());
      if (isDue && queriedDigest !== committeeDigest) {
        [queriedDigest, progressTime] = [committeeDigest, performance.now()];
        for (const url of urls) if (this.hasOpenClaim(url)) void this.fetchClaimProof(url, signal);
      }
      // Without a `current` server, the others are likely to be outdated.
      if (performance.now() - progressTime >= (this.currentUrls.size === 0 ? 2 : 1) * POLL_TIMEOUT_MS) urls.forEach((url) => this.expireClaim(url));
      else await sleepFor(CHAIN_IMPORT_INTERVAL_MS, callerSignal);
    }
    controller.abort(null);
  }

  /** Returns whether a server's claim would also count without its chain. Otherwise a delay could let the poll confirm retired signers. */
  async canDelayDownload(url: string, signal: AbortSignal): Promise<boolean> {
    // Release 0.4.0 serves no proofs. A liar can only delay its own download.
    return this.hasCredibleClaims() || this.requestProof(url, this.federation.configurationNumber, signal).then(() => true, () => false);
  }

  private requestProof(url: string, number: number, signal: AbortSignal): Promise<Reply> {
    return this.servers.sendRequest(url, `/v1/proofs/handover?after=${number}`, { signal });
  }

  /**
   * Records the proof of a server that a transition follows the known chain, if it has one.
   * A resume may have voided the end of that chain, so it asks for the handover of each committee, newest first.
   */
  private async fetchClaimProof(url: string, signal: AbortSignal): Promise<void> {
    const { federation } = this;
    this.unansweredUrls.add(url);
    let isProven = false;
    for (let number = federation.configurationNumber; number >= 0 && !isProven; number--) {
      if (federation.getTransition(number)?.change.dealings_digest === null) continue;
      await retryRequest(async () => {
        const { body } = await this.requestProof(url, number, signal).finally(() => signal.aborted || this.unansweredUrls.delete(url));
        const { next_digest, digests, certificate } = parseReply(body);
        const header = TRANSITION_HEADER.parse({ next_digest, digests, certificate }, "header");
        await timeSlicer.runSteps(this.verifyProofInSteps(header), signal, { isUrgent: true });
        this.proofs.set(url, header.certificate.checkpoint);
        isProven = true;
      }, signal);
    }
  }

  /** Throws unless `header` follows the known chain, or proves that a resume has voided its end. */
  private *verifyProofInSteps(header: TransitionHeader): Steps<void> {
    const number = this.federation.findContradictedNumber(header.certificate);
    const result = number !== undefined && (yield* this.federation.verifyRollbackInSteps(number - 1, header.certificate));
    if (result !== "proven") yield* this.federation.verifyHeaderInSteps(header);
  }

  private expireClaim(url: string): void {
    this.expiryProgress.set(url, this.chainFollower.getProgress());
    const proof = this.proofs.get(url);
    if (proof && this.lacksTransition(proof) && proof.commit_index > (this.findOverdueTransition()?.commit_index ?? -1)) this.overdueTransition = proof;
  }

  /** Returns whether the chain lacks the transition with the verified `finalCheckpoint`, and no known resume can have voided it. */
  private lacksTransition(finalCheckpoint: Checkpoint): boolean {
    const lastPosition = this.federation.getTransition()?.certificate.checkpoint.log_size ?? 0;
    const epochDistance = getEpoch(finalCheckpoint) - this.getKnownEpoch();
    return epochDistance > 0 || (epochDistance === 0 && this.federation.hasPresentSigners(finalCheckpoint) && finalCheckpoint.log_size > lastPosition);
  }

  /** Returns the final checkpoint of a proven transition that the chain still lacks after a poll. */
  private findOverdueTransition(): Checkpoint | undefined {
    if (this.overdueTransition && !this.lacksTransition(this.overdueTransition)) this.overdueTransition = undefined;
    return this.overdueTransition;
  }

  /** Downloads an overdue transition from a server whose `checkpoint` follows it. After an error, the caller refuses `checkpoint`. */
  async downloadOverdueTransition(url: string, checkpoint: Checkpoint, signal: AbortSignal): Promise<void> {
    if (checkpoint.commit_index < (this.findOverdueTransition()?.commit_index ?? Infinity)) return;
    await this.chainFollower.downloadChain(url, this.federation.configurationNumber, signal).catch(() => undefined);
  }

  /** Returns whether the claims count: those of `f + 1` servers, or a proven one whose chain is overdue. */
  hasCredibleClaims(): boolean {
    for (const [url, digest] of this.claimedDigests) if (this.federation.hasCommittee(digest)) this.claimedDigests.delete(url);
    return this.claimedDigests.size > this.federation.maxFaultyCount || this.findOverdueTransition() !== undefined;
  }
}
