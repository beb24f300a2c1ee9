import type { Certificate } from "./formats.js";
import type { Matches } from "./search.js";

/** The check that failed. `docs/formats.md` defines each. */
export type VerificationReason =
  | "malformed"
  | "committee_digest"
  | "body_hash"
  | "kind"
  | "id"
  | "event_signature"
  | "day_certificate"
  | "position"
  | "verdict"
  | "day"
  | "inclusion"
  | "withheld"
  | "order"
  | "superseded"
  | "bitmap_size"
  | "unknown_signer"
  | "too_few_signers"
  | "certificate_signature"
  | "configuration_number"
  | "resume_digest"
  | "change"
  | "conflict";

/** A genesis, event, receipt or page that is malformed or false. */
export class VerificationError extends Error {
  override readonly name = "VerificationError";

  constructor(
    readonly reason: VerificationReason,
    message: string,
  ) {
    super(message);
  }
}

/** A reply whose certificate is valid, but precedes a known change of members or keys. */
export class RetiredSignersError extends Error {}

/** A server's error reply, or a reply outside the API's format, as from a proxy. */
export class ApiError extends Error {
  override readonly name = "ApiError";
  /** What `fetchEntries` had read before this error, such as the matches in the history that the servers have not pruned. */
  declare matches?: Matches;

  constructor(
    readonly status: number,
    /** The API's stable code. A proxy's reply has one only with the status 413 or 429. */
    readonly code: string | undefined,
    message: string,
    readonly retryAfterMs = 0,
    /** The state in the server's label. */
    readonly state?: string,
    /** The first position that the server stores and searches, if the answer depends on it. */
    readonly firstIndexedPosition?: number,
  ) {
    super(message);
  }
}

/** A quorum has certified a log that lacks entries which a feed or a filtered read has covered. A feed has then ended. */
export class RollbackError extends Error {
  override readonly name = "RollbackError";

  constructor(
    message: string,
    /** The feed's last cursor, which is void. */
    readonly cursor: string,
    /** The verified certificate of the log that does not extend it. */
    readonly certificate: Certificate,
  ) {
    super(message);
  }
}

/** Names the type of an invalid argument. It omits the content of a string, which may be a secret. */
export function describeValue(value: unknown): string {
  return typeof value === "number" || value === undefined || value === null ? String(value) : `of type ${typeof value}`;
}

/** Throws a `VerificationError` unless `condition` holds. */
export function requireCondition(condition: unknown, reason: VerificationReason, message: string): asserts condition {
  if (!condition) throw new VerificationError(reason, message);
}

export const hasReason = (error: unknown, reason: VerificationReason) => error instanceof VerificationError && error.reason === reason;

/** Returns whether the same request may succeed later. */
export const isTransient = (error: unknown) => !(error instanceof VerificationError || error instanceof SyntaxError || (error instanceof ApiError && error.status === 404));
