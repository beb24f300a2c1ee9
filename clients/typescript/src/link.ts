// Tells a feed when its hedged requests only divide a slow link. One of `f + 1` servers is honest, so no server can be much
// faster than all of them together. While a single server delivers at half of that rate, the feed needs no hedge.
// It also schedules the races that tell a slow link from a server that delivers each page just before the hedge.

import { HEDGE_DELAY_MS, MIN_BYTES_PER_MS } from "./policy.js";

/** The time for which `f + 1` requests are measured. It covers the handshakes of the minimum link. */
const MEASUREMENT_DURATION_MS = 3000;
/** The time for which a rate counts, so that a liar cannot hold a feed at it after the link recovers. */
const RATE_LIFETIME_MS = 30_000;
/** Faster pages grow to a size that outruns the log. */
const FAST_PAGE_MS = HEDGE_DELAY_MS / 4;
const MAX_ENTRY_BYTES = 17 << 10;

export class LinkMeter {
  /** The bytes of all replies. */
  receivedBytes = 0;
  private measurement?: { startTime: number; startBytes: number };
  private rate?: { bytesPerMs: number; expiryTime: number };
  /** Whether no entry has arrived since the last measurement. A liar could otherwise have the honest requests cancelled for ever. */
  private needsEntries = false;
  /** The duration of the slow pages since the last race, and the one at which the next is due. */
  private slowPageMs = 0;
  private raceIntervalMs = MEASUREMENT_DURATION_MS;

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

  /** Records a full page during a backlog. Returns whether a second server should get the next request too. Races become rare while no server is fast. */
  recordFullPage(durationMs: number): boolean {
    if (durationMs < FAST_PAGE_MS) this.raceIntervalMs = MEASUREMENT_DURATION_MS;
    // A longer page has had its hedge.
    if (durationMs < FAST_PAGE_MS || durationMs >= HEDGE_DELAY_MS || (this.slowPageMs += durationMs) < this.raceIntervalMs) return false;
    [this.slowPageMs, this.raceIntervalMs] = [0, Math.min(RATE_LIFETIME_MS, 2 * this.raceIntervalMs)];
    return true;
  }

  /** Returns the hedge delay of a page of `maxBytes`, which its last entry can exceed. */
  computeHedgeDelay(now: number, maxBytes: number): number {
    if (!this.rate || now >= this.rate.expiryTime) return HEDGE_DELAY_MS;
    return Math.min(RATE_LIFETIME_MS, HEDGE_DELAY_MS + (2 * (maxBytes + MAX_ENTRY_BYTES)) / this.rate.bytesPerMs);
  }
}
