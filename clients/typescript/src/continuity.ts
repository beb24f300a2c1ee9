// Feed cursors, and the proof that each page of a feed extends what the feed has delivered.

import { computeHash } from "./bytes.js";
import { U64 } from "./codec.js";
import { describeValue, RollbackError } from "./errors.js";
import type { Federation } from "./federation.js";
import type { Certificate, Checkpoint } from "./formats.js";
import type { ComputeRoot } from "./merkle.js";
import type { Page } from "./verify.js";

const COMMITS_PER_EPOCH = 1e12;

interface Cursor {
  position: number;
  epoch: number;
  logRoot: string;
}

export const getEpoch = (checkpoint: Pick<Checkpoint, "commit_index">) => Math.floor(checkpoint.commit_index / COMMITS_PER_EPOCH);
export const isEpochStart = (checkpoint: Checkpoint) => checkpoint.commit_index % COMMITS_PER_EPOCH === 0;

/** Throws if `checkpoint` is of an earlier epoch than `knownEpoch`. */
export function requireEpoch(checkpoint: Checkpoint, knownEpoch: number): void {
  const epoch = getEpoch(checkpoint);
  if (epoch < knownEpoch) throw new Error(`the server's certificate is of epoch ${epoch}, but the log has reached epoch ${knownEpoch}`);
}

export function formatCursor(federation: Federation, { position, epoch, logRoot }: Cursor): string {
  const digest = computeHash((writer) => {
    writer.writeAscii("rampart/cursor/v1").writeHex(federation.id);
    U64.encode(U64.encode(writer, position), epoch).writeHex(logRoot);
  });
  return `v1.${position}.${epoch}.${logRoot}.${digest.slice(0, 8)}`;
}

function parseCursor(federation: Federation, text: string): Cursor {
  const match = /^v1\.(\d{1,16})\.(\d{1,4})\.([0-9a-f]{64})\.[0-9a-f]{8}$/.exec(text.trim());
  if (!match) throw new RangeError("start is a string but not a cursor; expected a number, or the form v1.POSITION.EPOCH.LOG_ROOT.CHECKSUM");
  const cursor = { position: Number(match[1]), epoch: Number(match[2]), logRoot: match[3]! };
  if (formatCursor(federation, cursor) === match[0]) return cursor;
  throw new RangeError(`the cursor is altered, or belongs to another federation than ${federation.id}`);
}

/** The log up to a feed's last delivered page. */
export class DeliveredLog {
  readonly firstPosition: number;
  /** The last position that the consumer has received. The last page has it, or starts after it. */
  yieldedPosition: number;
  /** It is undefined while a feed that has started at a position does not know the log before it. */
  private cursor?: Cursor;
  /** Every later checkpoint must include `cursor`. */
  private commitIndex = 0;
  private computeRoot?: ComputeRoot;

  constructor(
    private readonly federation: Federation,
    start: number | string,
  ) {
    if (typeof start === "string") {
      this.cursor = parseCursor(federation, start);
      this.commitIndex = (this.cursor.epoch + 1) * COMMITS_PER_EPOCH;
      start = this.cursor.position + 1;
    }
    if (!Number.isSafeInteger(start) || start < 1) throw new RangeError(`start is ${describeValue(start)}; expected an integer number from 1, or a cursor`);
    [this.firstPosition, this.yieldedPosition] = [start, start - 1];
  }

  /** Returns the text of the cursor after `yieldedPosition`. */
  getCursor(): string | undefined {
    const { cursor, yieldedPosition: position } = this;
    return cursor && formatCursor(this.federation, { position, epoch: cursor.epoch, logRoot: this.computeRoot?.(position) ?? cursor.logRoot });
  }

  /**
   * Returns an error if the log of `certificate` does not extend this one. `computeRoot` is that of a page under `certificate`.
   * A log that only lags is no conflict. Throws if `certificate` is of an earlier epoch.
   */
  findConflict(certificate: Certificate, computeRoot?: ComputeRoot): RollbackError | undefined {
    if (!this.cursor) return undefined;
    const [{ checkpoint }, { position, epoch, logRoot }] = [certificate, this.cursor];
    requireEpoch(checkpoint, epoch);
    const otherRoot = checkpoint.log_size === position ? checkpoint.log_root : computeRoot?.(position);
    const isConflict = checkpoint.log_size < position ? checkpoint.commit_index > this.commitIndex : (otherRoot ?? logRoot) !== logRoot;
    return isConflict ? this.createRollbackError(this.cursor, certificate) : undefined;
  }

  /** Returns whether a resume up to `knownEpoch` may have voided this log, and a log of `logSize` is too short to tell. */
  mayConcealRollback(logSize: number, knownEpoch: number): boolean {
    return this.cursor !== undefined && this.cursor.epoch < knownEpoch && logSize < this.cursor.position;
  }

  /** Returns an error if this log has the transition at `position`, which the later epoch of `certificate` lacks. */
  findVoidTransition({ position, certificate }: { position: number; certificate: Certificate }): RollbackError | undefined {
    const { cursor } = this;
    return cursor && cursor.position >= position && cursor.epoch < getEpoch(certificate.checkpoint) ? this.createRollbackError(cursor, certificate) : undefined;
  }

  private createRollbackError(cursor: Cursor, certificate: Certificate): RollbackError {
    const [{ checkpoint }, { position, epoch }] = [certificate, cursor];
    const message =
      `the log was rolled back: its ${checkpoint.log_size} entries in epoch ${getEpoch(checkpoint)} do not extend the log that was read up to ` +
      `position ${position} in epoch ${epoch}; discard what was derived from it, and resume from an earlier cursor or from position 1`;
    return new RollbackError(message, formatCursor(this.federation, cursor), certificate);
  }

  /** Records a page without a conflict, whose certificate is verified. An empty one counts only if `isStartCertificate`. */
  recordPage({ entries, certificate, computeRoot }: Page): void {
    if (!certificate) return;
    const { checkpoint } = certificate;
    const position = this.isStartCertificate(certificate) ? checkpoint.log_size : entries.at(-1)?.position;
    if (position === undefined || position <= (this.cursor?.position ?? -1)) return;
    this.cursor = { position, epoch: getEpoch(checkpoint), logRoot: computeRoot?.(position) ?? checkpoint.log_root };
    [this.commitIndex, this.computeRoot] = [checkpoint.commit_index, computeRoot];
  }

  /** Returns whether the feed has no cursor yet, and starts just after the log of `certificate`. */
  isStartCertificate({ checkpoint }: Certificate): boolean {
    return !this.cursor && checkpoint.log_size === this.firstPosition - 1;
  }
}
