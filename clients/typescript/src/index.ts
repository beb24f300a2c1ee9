export { Client, type Feed, type FeedOptions, type SubmitOutcome } from "./client.js";
export { ApiError, RollbackError, VerificationError, type VerificationReason } from "./errors.js";
export { Account, computeEventId, type EventContent, type SigningOptions, verifyEvent } from "./event.js";
export { Federation } from "./federation.js";
export type { Certificate, Checkpoint, DayEndEntry, Entry, EventEntry, EventKind } from "./formats.js";
export type { Genesis } from "./genesis.js";
export type { Receipt, SignedEvent, Verdict } from "./formats.js";
export { verifyPage, verifyReceipt } from "./verify.js";
export { hexToBytes } from "@noble/hashes/utils.js";
