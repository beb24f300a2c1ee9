// Long computations that can run at once, or without blocking the event loop.

/** A computation of `T` that yields wherever it may be suspended. */
export type Steps<T> = Generator<void, T, void>;

/** The time after which a computation lets other tasks run. */
const TIME_SLICE_MS = 5;

export function runSteps<T>(steps: Steps<T>): T {
  for (;;) {
    const step = steps.next();
    if (step.done) return step.value;
  }
}

/** Divides one caller's computation into time slices. */
export class TimeSlicer {
  private deadline = performance.now() + TIME_SLICE_MS;

  async runSteps<T>(steps: Steps<T>): Promise<T> {
    for (;;) {
      const step = steps.next();
      if (this.isSliceOver()) await this.waitForNextSlice();
      if (step.done) return step.value;
    }
  }

  isSliceOver(): boolean {
    return performance.now() >= this.deadline;
  }

  /** Uses a message, because browsers delay the timers of a hidden tab by a second or more. */
  async waitForNextSlice(): Promise<void> {
    const { port1, port2 } = new MessageChannel();
    await new Promise((resolve) => {
      port1.onmessage = resolve;
      port2.postMessage(null);
    });
    port1.close();
    this.deadline = performance.now() + TIME_SLICE_MS;
  }
}
