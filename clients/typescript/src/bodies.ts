// Which entries may lack their bodies. A stub has the leaf of its entry, so no proof shows that.

import { VerificationError } from "./errors.js";
import type { Federation } from "./federation.js";
import type { Entry, EventEntry } from "./formats.js";

/** `dropped`: no server keeps the body of this rejected event. `erased`: an enacted order names it. `withheld`: other servers may have it. */
export type BodyStatus = "present" | "dropped" | "erased" | "withheld";

export const isRejected = (entry: Entry) => "event" in entry && !["accepted", "approved", "enacted"].includes(entry.verdict);

/** The parameter is never switched off, so an outdated chain errs only toward `withheld`. */
function dropsRejectedBody(federation: Federation, entry: Entry): boolean {
  return isRejected(entry) && federation.findConfiguration(entry.position).parameters.drop_rejected_bodies === true;
}

/** The only definition of a final stub. No order applies to an authorized control event. */
function dropsBody(federation: Federation, entry: Entry): boolean {
  return dropsRejectedBody(federation, entry) || (federation.orders.isEnacted(entry) && (entry.kind !== "control" || isRejected(entry)));
}

/** Returns whether a verified entry has its body, or why it has none. */
export function classifyBody(federation: Federation, entry: Entry): BodyStatus {
  if (!("event" in entry) || entry.event.body !== null) return "present";
  if (dropsRejectedBody(federation, entry)) return "dropped";
  return dropsBody(federation, entry) ? "erased" : "withheld";
}

const createStub = ({ event, ...entry }: EventEntry): EventEntry => ({ ...entry, event: { ...event, body: null, body_length: event.body!.length / 2 } });

/** Returns `entry` as the log has it, which is without a body that the federation drops. */
export function dropBody(federation: Federation, entry: EventEntry): EventEntry {
  return entry.event.body && dropsBody(federation, entry) ? createStub(entry) : entry;
}

/** Like `dropBody`, for the receipt of a submission. That has no proof of an order, without which an erased event's stub would not verify. */
export function dropRejectedBody(federation: Federation, entry: EventEntry): EventEntry {
  return entry.event.body && dropsRejectedBody(federation, entry) ? createStub(entry) : entry;
}

/** Returns the stubs among `entries` that are not final. */
export function listWithheldStubs(federation: Federation, entries: Entry[]): Entry[] {
  return entries.filter((entry) => classifyBody(federation, entry) === "withheld");
}

/** Returns the stubs among `entries` that no verified rule or order explains. */
export function listUnexplainedStubs(federation: Federation, entries: Entry[]): Entry[] {
  return listWithheldStubs(federation, entries).filter((entry) => !federation.orders.isApproved(entry, (position) => federation.hasPolicyChangeAfter(position)));
}

export function createWithheldError({ position }: Entry): VerificationError {
  return new VerificationError("withheld", `the body at position ${position} is withheld: the entry is saved, but no known rule of the federation drops its body`);
}

/** Throws if the body of one of `entries` is withheld. */
export function checkBodies(federation: Federation, entries: Entry[]): void {
  const entry = entries.find((candidate) => classifyBody(federation, candidate) === "withheld");
  if (entry) throw createWithheldError(entry);
}

/** Counts the listed servers that have sent the stub of each withheld body. */
export class StubSenders {
  private readonly stubs = new Map<string, { position: number; urls: Set<string> }>();

  constructor(
    private readonly federation: Federation,
    private readonly serverCount: number,
  ) {}

  /** Records the verified `entries` of one server. Returns the first withheld body that no approved order names, and that neither `f + 1` servers nor all listed ones lack. */
  findUnconfirmedStub(url: string, entries: Entry[]): Entry | undefined {
    const minSenderCount = Math.min(this.federation.maxFaultyCount + 1, this.serverCount);
    let unconfirmedStub: Entry | undefined;
    for (const entry of listUnexplainedStubs(this.federation, entries)) {
      const stub = this.stubs.get(entry.id) ?? { position: entry.position, urls: new Set<string>() };
      this.stubs.set(entry.id, stub);
      if (stub.urls.add(url).size < minSenderCount) unconfirmedStub ??= entry;
    }
    return unconfirmedStub;
  }

  removeBefore(position: number): void {
    for (const [id, stub] of this.stubs) if (stub.position < position) this.stubs.delete(id);
  }
}
