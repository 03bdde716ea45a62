/** Aborts a request after a timeout, or when the caller's signal is aborted. */
export class RequestTimer {
  readonly controller = new AbortController();
  readonly #abortRequest = () => this.controller.abort(this.signal?.reason);
  #timer?: ReturnType<typeof setTimeout>;

  constructor(private readonly signal?: AbortSignal) {
    signal?.addEventListener("abort", this.#abortRequest);
    if (signal?.aborted) {
      this.#abortRequest();
    }
  }

  /** Rejects if `operation` takes longer than `timeoutMs`, even if it ignores the controller. */
  async limitWait<Value>(operation: Promise<Value>, timeoutMs: number): Promise<Value> {
    const { signal } = this.controller;
    let rejectWait!: () => void;
    // eslint-disable-next-line @typescript-eslint/prefer-promise-reject-errors -- The caller chooses the reason.
    const aborted = new Promise<never>((_, reject) => (rejectWait = () => reject(signal.reason)));
    signal.addEventListener("abort", rejectWait);
    if (signal.aborted) {
      rejectWait();
    }
    this.#timer = setTimeout(() => this.controller.abort(new Error(`no response within ${timeoutMs} ms`)), timeoutMs);
    try {
      return await Promise.race([operation, aborted]);
    } finally {
      clearTimeout(this.#timer);
      signal.removeEventListener("abort", rejectWait);
    }
  }

  /** Also closes the connection of an unfinished response. */
  close(): void {
    this.signal?.removeEventListener("abort", this.#abortRequest);
    this.controller.abort();
  }
}
