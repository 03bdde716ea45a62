const CAPACITY = 200;
const RETRIES_PER_CALL = 0.1;
const RETRIES_PER_SECOND = 10;

/** A token bucket for the retries of one client, so that an outage does not multiply its load on the fleet. */
export class RetryBudget {
  #balance = CAPACITY;
  #refillTimeMs: number;

  constructor(private readonly getTimeMs = () => performance.now()) {
    this.#refillTimeMs = getTimeMs();
  }

  recordCall(): void {
    this.#addRetries(RETRIES_PER_CALL);
  }

  tryAcquireRetry(): boolean {
    const timeMs = this.getTimeMs();
    this.#addRetries(((timeMs - this.#refillTimeMs) / 1000) * RETRIES_PER_SECOND);
    this.#refillTimeMs = timeMs;
    if (this.#balance < 1) {
      return false;
    }
    this.#balance--;
    return true;
  }

  #addRetries(count: number): void {
    this.#balance = Math.min(CAPACITY, this.#balance + count);
  }
}
