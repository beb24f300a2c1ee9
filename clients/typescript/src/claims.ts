// The servers that have answered a poll with signers whose chain has yet to arrive. Until it has, the known signers may be retired.

import type { ChainFollower } from "./chain.js";
import type { Federation } from "./federation.js";
import type { Checkpoint } from "./formats.js";
import { CHAIN_IMPORT_INTERVAL_MS, POLL_TIMEOUT_MS } from "./policy.js";
import { createSharedController, sleepFor } from "./timers.js";

export class SignerClaims {
  /** The unknown `committee_digest` of each server that has not failed to prove it. */
  private readonly claimedDigests = new Map<string, string>();
  private readonly refutedDigests = new Map<string, string>();
  /** For each server that has named known signers, whether it was `current`. */
  private readonly otherReplies = new Map<string, boolean>();
  /** For each server for whose claim a poll has timed out, the progress of the chain at that time. */
  private readonly expiryProgress = new Map<string, string>();

  constructor(
    private readonly federation: Federation,
    private readonly chainFollower: ChainFollower,
  ) {}

  /** Records the unverified checkpoint with which a server has answered a poll. */
  recordReply(url: string, { committee_digest: digest }: Checkpoint, isCurrent: boolean): void {
    for (const map of [this.claimedDigests, this.otherReplies]) map.delete(url);
    if (this.federation.hasCommittee(digest)) this.otherReplies.set(url, isCurrent);
    else if (this.refutedDigests.get(url) !== digest) this.claimedDigests.set(url, digest);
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
    // Otherwise a liar could prolong the wait with real changes of parameters, one at a time.
    for (const [url] of [...this.otherReplies].filter(([, isCurrent]) => isCurrent).slice(0, federation.maxFaultyCount + 1)) {
      chainFollower.downloadChain(url, federation.configurationNumber, controller.signal).catch(() => undefined);
    }
    let [progress, progressTime] = [chainFollower.getProgress(), performance.now()];
    while (!callerSignal.aborted && urls.some((url) => this.hasOpenClaim(url))) {
      if (progress !== chainFollower.getProgress()) [progress, progressTime] = [chainFollower.getProgress(), performance.now()];
      if (performance.now() - progressTime >= POLL_TIMEOUT_MS) urls.forEach((url) => this.expiryProgress.set(url, progress));
      else await sleepFor(CHAIN_IMPORT_INTERVAL_MS, callerSignal);
    }
    controller.abort(null);
  }

  /** Returns whether the claims count: those of `f + 1` servers, or of half of those that have replied if no other is `current`. */
  hasCredibleClaims(): boolean {
    for (const [url, digest] of this.claimedDigests) if (this.federation.hasCommittee(digest)) this.claimedDigests.delete(url);
    const claimCount = this.claimedDigests.size;
    return claimCount > this.federation.maxFaultyCount || (this.otherReplies.size > 0 && claimCount >= this.otherReplies.size && ![...this.otherReplies.values()].includes(true));
  }
}
