// Timers that an `AbortSignal` ends.

import { nodeProcess } from "./bytes.js";

/** `setTimeout` treats a longer duration as 1 ms. */
const MAX_TIMER_MS = 2 ** 31 - 1;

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
