/** Measures the time since its creation. */
export class Stopwatch {
  readonly #monotonicStartMs = performance.now();
  readonly #wallStartMs = Date.now();

  /** A lower bound, because the monotonic clock stops while the machine is suspended. */
  measureMonotonicMs(): number {
    return performance.now() - this.#monotonicStartMs;
  }

  /** Includes suspensions, and forward jumps of the wall clock. */
  measureElapsedMs(): number {
    return Math.max(this.measureMonotonicMs(), Date.now() - this.#wallStartMs);
  }
}
