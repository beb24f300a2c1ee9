// The servers that have answered a poll with signers whose chain has yet to arrive. Until it has, the known signers may be retired.

import type { Federation } from "./federation.js";
import type { Checkpoint } from "./formats.js";

export class SignerClaims {
  /** The unknown `committee_digest` of each server that has not failed to prove it. */
  private readonly claimedDigests = new Map<string, string>();
  private readonly refutedDigests = new Map<string, string>();
  /** For each server that has named known signers, whether it was `current`. */
  private readonly otherReplies = new Map<string, boolean>();

  constructor(private readonly federation: Federation) {}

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

  /** Returns whether the claims count: those of `f + 1` servers, or of half of those that have replied if no other is `current`. */
  hasCredibleClaims(): boolean {
    for (const [url, digest] of this.claimedDigests) if (this.federation.hasCommittee(digest)) this.claimedDigests.delete(url);
    const claimCount = this.claimedDigests.size;
    return claimCount > this.federation.maxFaultyCount || (claimCount >= Math.max(1, this.otherReplies.size) && ![...this.otherReplies.values()].includes(true));
  }
}
