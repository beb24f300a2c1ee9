// The orders that erase bodies on all servers, and those that a client has verified.

import { hexToBytes } from "@noble/hashes/utils.js";
import { ByteReader, defineHex, defineList, defineStruct, U8, U64 } from "./codec.js";
import { getEpoch } from "./continuity.js";
import type { Checkpoint, Entry } from "./formats.js";

/** The order applies only to the entry that has both. */
export interface ErasureTarget {
  position: number;
  id: string;
}

export interface ErasureOrder {
  /** `approved`: servers withhold the bodies, unless a change of the policy cancels the order. `enacted`: they delete them. */
  stage: "approved" | "enacted";
  targets: ErasureTarget[];
}

const DEFAULT_GRACE_DAYS = 7;
const RECORD = defineStruct({ tag: U8, targets: defineList(defineStruct({ position: U64, id: defineHex(32) })) });

/** Returns the order that a verified entry approves or enacts, if any. */
export function decodeOrder(entry: Entry): ErasureOrder | undefined {
  if (!("event" in entry) || entry.event.body === null || (entry.verdict !== "approved" && entry.verdict !== "enacted")) return undefined;
  return { stage: entry.verdict, targets: RECORD.decode(new ByteReader(hexToBytes(entry.event.body))).targets };
}

const formatKey = ({ position, id }: ErasureTarget) => `${position}/${id}`;

/** The verified orders of the newest known epoch. A resume may have voided earlier ones. */
export class KnownOrders {
  /** Those of the newest verified checkpoint. */
  private epoch = 0;
  private day = 0;
  private readonly enactedKeys = new Set<string>();
  /** For each approved target, the position of its latest order and the last day of its grace period. */
  private readonly approvedKeys = new Map<string, { position: number; lastDay: number }>();

  /** Takes a verified checkpoint. */
  observeCheckpoint(checkpoint: Checkpoint): void {
    if (getEpoch(checkpoint) > this.epoch) {
      [this.epoch, this.day] = [getEpoch(checkpoint), checkpoint.day];
      this.enactedKeys.clear();
      this.approvedKeys.clear();
    } else if (getEpoch(checkpoint) === this.epoch && checkpoint.day > this.day) {
      this.day = checkpoint.day;
      for (const [key, { lastDay }] of this.approvedKeys) if (lastDay < this.day) this.approvedKeys.delete(key);
    }
  }

  /** Adds the order of a verified entry, which the observed `checkpoint` covers. `parameters` are the newest known ones. */
  addOrder({ stage, targets }: ErasureOrder, { position, day }: Entry, checkpoint: Checkpoint, parameters: Record<string, unknown>): void {
    if (getEpoch(checkpoint) !== this.epoch) return;
    const lastDay = day + Number(parameters["erasure_policy.grace_days"] ?? DEFAULT_GRACE_DAYS);
    for (const key of targets.map(formatKey)) {
      if (stage === "enacted") this.enactedKeys.add(key);
      else if (lastDay >= this.day && position >= (this.approvedKeys.get(key)?.position ?? 0)) this.approvedKeys.set(key, { position, lastDay });
    }
  }

  isEnacted(entry: Entry): boolean {
    return this.enactedKeys.size > 0 && this.enactedKeys.has(formatKey(entry));
  }

  /** Returns whether an order within its grace period names `entry`, and is not cancelled. Honest servers then withhold that body. */
  isApproved(entry: Entry, isCancelled: (orderPosition: number) => boolean = () => false): boolean {
    const order = this.approvedKeys.get(formatKey(entry));
    return order !== undefined && !isCancelled(order.position);
  }
}
