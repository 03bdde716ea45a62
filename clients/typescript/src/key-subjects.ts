const MAX_KEY_COUNT = 10_000;

/**
 * The subject under which each unresolved idempotency key may have been applied. Each subject has its own keys, so an
 * attempt with the token of another would apply the command again. The oldest entries are evicted.
 */
export class KeySubjects {
  readonly #subjectsByKey = new Map<string, string>();

  findSubject(idempotencyKey: string): string | undefined {
    return this.#subjectsByKey.get(idempotencyKey);
  }

  recordUnknownOutcome(idempotencyKey: string, subject: string): void {
    this.#subjectsByKey.set(idempotencyKey, subject);
    for (const oldestKey of this.#subjectsByKey.keys()) {
      if (this.#subjectsByKey.size <= MAX_KEY_COUNT) {
        return;
      }
      this.#subjectsByKey.delete(oldestKey);
    }
  }

  recordResolution(idempotencyKey: string): void {
    this.#subjectsByKey.delete(idempotencyKey);
  }
}
