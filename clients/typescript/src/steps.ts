// Long computations that can run at once, or without blocking the event loop.

/** A computation of `T` that yields wherever it may be suspended. */
export type Steps<T> = Generator<void, T, void>;

type Computation = () => Promise<void> | void;

/** The time after which a computation lets other tasks run. */
const TIME_SLICE_MS = 5;

export function runSteps<T>(steps: Steps<T>): T {
  for (;;) {
    const step = steps.next();
    if (step.done) return step.value;
  }
}

/** Divides the computations of all callers into time slices, one for each turn of the event loop. */
class TimeSlicer {
  private deadline = 0;
  private nextSlice?: Promise<void>;
  private readonly urgentComputations = new Set<Computation>();
  private readonly otherComputations = new Set<Computation>();
  private isRunning = false;

  /**
   * Runs `steps` after all earlier computations, whose cached results it can use. `signal` cancels it.
   * With `isUrgent`, it passes the waiting computations that are not urgent.
   */
  runSteps<T>(steps: Steps<T>, signal?: AbortSignal, { isUrgent = false } = {}): Promise<T> {
    const runInSlices = async () => {
      for (;;) {
        if (this.isSliceOver()) await this.waitForNextSlice();
        signal?.throwIfAborted();
        const step = steps.next();
        if (step.done) return step.value;
      }
    };
    return new Promise((resolve, reject) => this.queueComputation(() => runInSlices().then(resolve, reject), isUrgent));
  }

  private queueComputation(computation: Computation, isUrgent: boolean): void {
    (isUrgent ? this.urgentComputations : this.otherComputations).add(computation);
    if (this.isRunning) return;
    this.isRunning = true;
    queueMicrotask(() => void this.runComputations());
  }

  private async runComputations(): Promise<void> {
    for (;;) {
      const queue = this.urgentComputations.size > 0 ? this.urgentComputations : this.otherComputations;
      const [computation] = queue;
      if (!computation) break;
      queue.delete(computation);
      await computation();
    }
    this.isRunning = false;
  }

  /** Runs `compute` as one step. `signal` cancels it. */
  runStep<T>(compute: () => T, signal?: AbortSignal): Promise<T> {
    return this.runSteps(
      (function* () {
        yield;
        return compute();
      })(),
      signal,
    );
  }

  isSliceOver(): boolean {
    return performance.now() >= this.deadline;
  }

  /** Uses a message, because browsers delay the timers of a hidden tab by a second or more. */
  waitForNextSlice(): Promise<void> {
    return (this.nextSlice ??= new Promise((resolve) => {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = () => {
        port1.close();
        [this.nextSlice, this.deadline] = [undefined, performance.now() + TIME_SLICE_MS];
        resolve();
      };
      port2.postMessage(null);
    }));
  }
}

export const timeSlicer = new TimeSlicer();
