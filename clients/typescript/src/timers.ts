// Timers that an `AbortSignal` ends.

import { nodeProcess } from "./bytes.js";
import { ApiError } from "./errors.js";

/** The delay between two requests to a server that fails at once. */
export const RETRY_DELAY_MS = 250;
/** The limit on `Retry-After`. */
export const MAX_RETRY_DELAY_MS = 2000;
/** `setTimeout` treats a longer duration as 1 ms. */
const MAX_TIMER_MS = 2 ** 31 - 1;

/** Returns the delay before the next request to a server that has failed with `error`. */
export function computeRetryDelay(error: unknown): number {
  return Math.max(RETRY_DELAY_MS, Math.min(error instanceof ApiError ? error.retryAfterMs : 0, MAX_RETRY_DELAY_MS));
}

/** Resolves after `durationMs`, or as soon as `signal` is aborted. */
export function sleepFor(durationMs: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const finishSleep = () => {
      clearTimeout(timer);
      signal.removeEventListener("abort", finishSleep);
      resolve();
    };
    const timer = setTimeout(finishSleep, Math.max(0, Math.min(durationMs, MAX_TIMER_MS)));
    signal.addEventListener("abort", finishSleep);
    if (signal.aborted) finishSleep();
  });
}

/** Returns a controller whose signal may have one listener for each server without a warning of Node.js. */
export function createSharedController(): AbortController {
  const controller = new AbortController();
  nodeProcess?.getBuiltinModule?.("node:events").setMaxListeners(Infinity, controller.signal);
  return controller;
}
