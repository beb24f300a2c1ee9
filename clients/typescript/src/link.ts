// Tells a feed when its hedged requests only divide a slow link. One of `f + 1` servers is honest, so no server can be much
// faster than all of them together. While a single server delivers at half of that rate, the feed needs no hedge.

import { HEDGE_DELAY_MS, MIN_BYTES_PER_MS } from "./policy.js";

/** The time for which `f + 1` requests are measured. It covers the handshakes of the minimum link. */
const MEASUREMENT_DURATION_MS = 3000;
/** The time for which a rate counts, so that a liar cannot hold a feed at it after the link recovers. */
const RATE_LIFETIME_MS = 30_000;
const MAX_ENTRY_BYTES = 17 << 10;

export class LinkMeter {
  /** The bytes of all replies. */
  receivedBytes = 0;
  private measurement?: { startTime: number; startBytes: number };
  private rate?: { bytesPerMs: number; expiryTime: number };
  /** Whether no entry has arrived since the last measurement. A liar could otherwise have the honest requests cancelled for ever. */
  private needsEntries = false;

  /** Records a hedge during a backlog. Returns true if it completes a measurement, after which one request suffices. */
  recordHedge(now: number): boolean {
    this.rate = undefined;
    if (this.needsEntries) return false;
    const { startTime, startBytes } = (this.measurement ??= { startTime: now, startBytes: this.receivedBytes });
    if (now - startTime < MEASUREMENT_DURATION_MS) return false;
    this.measurement = undefined;
    const bytesPerMs = (this.receivedBytes - startBytes) / (now - startTime);
    this.needsEntries = bytesPerMs >= MIN_BYTES_PER_MS;
    if (this.needsEntries) this.rate = { bytesPerMs, expiryTime: now + RATE_LIFETIME_MS };
    return this.needsEntries;
  }

  /** Discards a measurement whose requests have not used the link all the time. */
  cancelMeasurement(): void {
    this.measurement = undefined;
  }

  recordEntries(): void {
    this.needsEntries = false;
  }

  /** Returns the hedge delay of a page of `maxBytes`, which its last entry can exceed. */
  computeHedgeDelay(now: number, maxBytes: number): number {
    if (!this.rate || now >= this.rate.expiryTime) return HEDGE_DELAY_MS;
    return Math.min(RATE_LIFETIME_MS, HEDGE_DELAY_MS + (2 * (maxBytes + MAX_ENTRY_BYTES)) / this.rate.bytesPerMs);
  }
}
