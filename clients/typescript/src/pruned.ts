// The retry of an event that the servers cannot find, because they have pruned its positions. They still serve those
// entries from their peers, so the client searches the verified log.

import { DeliveredLog } from "./continuity.js";
import { requireCondition } from "./errors.js";
import type { Federation } from "./federation.js";
import { FeedReader } from "./feed.js";
import type { Entry, Receipt } from "./formats.js";
import { MAX_LARGE_JSON_BYTES, parseReply } from "./http.js";
import type { PositionTracker } from "./position.js";
import { findValue } from "./reads.js";
import type { ServerList } from "./servers.js";
import { runSteps } from "./steps.js";

export class PrunedLogReader {
  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
    private readonly positionTracker: PositionTracker,
    private readonly signal: AbortSignal,
  ) {}

  /** Yields the pages of all positions that an event with `expiryPosition` can have. Throws unless it ends with all of them. */
  async *readWindow(expiryPosition: number): AsyncGenerator<Entry[], void> {
    const { federation, positionTracker, signal } = this;
    const window = federation.genesis.parameters.replay_window;
    // The clients sign half a window ahead, so most events closely follow this position.
    const middle = Math.max(0, expiryPosition - Math.ceil(window / 2));
    let epoch: number | undefined;
    for (const [first, last] of [[middle + 1, expiryPosition], [Math.max(1, expiryPosition - window), middle]] as const) {
      signal.throwIfAborted();
      const reader = new FeedReader(federation, this.servers, positionTracker, new DeliveredLog(federation, first), last, () => undefined);
      const closeReader = () => reader.closeRequests();
      signal.addEventListener("abort", closeReader);
      try {
        for (let entries; (entries = await reader.readPage()); ) yield entries;
      } finally {
        signal.removeEventListener("abort", closeReader);
        closeReader();
      }
      epoch ??= positionTracker.getKnownEpoch();
    }
    signal.throwIfAborted();
    if (epoch !== positionTracker.getKnownEpoch()) throw new Error("a resume has interrupted the search of the log");
  }

  /** Returns the receipt of `entry`, whose body may be withheld. */
  fetchReceipt({ position, id }: Entry): Promise<Receipt | undefined> {
    return findValue(this.federation, this.servers, this.positionTracker, async (url, callSignal) => {
      const signal = AbortSignal.any([callSignal, this.signal]);
      const reply = await this.servers.sendRequest(url, `/v1/proofs/inclusion?position=${position}`, { signal, maxBytes: MAX_LARGE_JSON_BYTES });
      const { entry, proof, certificate } = parseReply(reply.body);
      const receipt = await this.positionTracker.verifyReceipt(url, { entry, proof, certificate }, signal);
      requireCondition(receipt.entry.id === id, "id", "the receipt is for another entry");
      runSteps(this.positionTracker.recordCertificate(receipt.certificate));
      return receipt;
    });
  }
}
