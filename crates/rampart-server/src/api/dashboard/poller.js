// Repeats one request, and knows whether its last reply still describes the present.

/** A reply is outdated this long after its request was sent. */
const MAX_REPLY_AGE_MS = 3000;

/** The first clock stops while the device sleeps, and the second can be set back, so an age uses both. */
const readClocks = () => [performance.now(), Date.now()];

export class Poller {
  /** The last successful reply. */
  reply;
  /** The failure of the last request. */
  error;
  #requestTimes;
  #isWaiting = false;
  #fetchReply;
  #handleChange;

  /** `handleChange` receives each result of `fetchReply`, or undefined after a failure. */
  constructor(fetchReply, handleChange) {
    this.#fetchReply = fetchReply;
    this.#handleChange = handleChange;
  }

  getAgeMs() {
    return Math.max(...readClocks().map((time, index) => time - (this.#requestTimes?.[index] ?? -Infinity)));
  }

  /** A hidden page is never fresh, because a browser may show its last frame when it returns. */
  isFresh() {
    return !document.hidden && !this.error && this.getAgeMs() <= MAX_REPLY_AGE_MS;
  }

  async pollServer() {
    if (this.#isWaiting || document.hidden) return;
    const requestTimes = readClocks();
    this.#isWaiting = true;
    try {
      [this.reply, this.error, this.#requestTimes] = [await this.#fetchReply(), undefined, requestTimes];
    } catch (error) {
      this.error = error;
    }
    this.#isWaiting = false;
    this.#handleChange(this.error ? undefined : this.reply);
  }
}
