import { FleetUnavailableError, InvalidRequestError, OutcomeUnknownError, ResultUnavailableError } from "./errors.js";
import type { FleetStatusCache } from "./fleet-status.js";
import type { KeySubjects } from "./key-subjects.js";
import type { RetryBudget } from "./retry-budget.js";
import { Stopwatch } from "./stopwatch.js";
import { AttemptFailure, classifyResponse, type HttpRequest, type HttpResponse, type Transport } from "./transport.js";

export const MAX_RETRY_TIMEOUT_MS = 90_000;
const MAX_REPEAT_RETRY_TIMEOUT_MS = 30_000;
/** From the last attempt's start to the cell's owner, including the error of the estimated store date. */
const DELIVERY_TIMEOUT_MS = 15_000;
const INITIAL_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 10_000;

/** What the calls of one client share. */
export interface CallContext {
  readonly transport: Transport;
  readonly statusCache: FleetStatusCache;
  readonly retryBudget: RetryBudget;
  readonly keySubjects: KeySubjects;
  readonly retryTimeoutMs: number;
}

export interface CellRequest extends HttpRequest {
  /** Present for a command. */
  readonly idempotencyKey?: string;
  /** Whether an earlier call, perhaps of another process, may have used `idempotencyKey`. */
  readonly mayBeRepeat: boolean;
  readonly hasPrecondition: boolean;
  readonly signal?: AbortSignal;
}

/**
 * The attempts of one request.
 *
 * Invariant: no attempt runs after the idempotency record of another has expired, which takes at least 170 s. A command
 * with a new key runs within 90 + 15 s of its call. A repeat may start 120 s after the first call, and runs within
 * another 30 + 15 s. `Cell-Deadline` enforces that, and never increases once an attempt may have run. Nor does
 * the token's subject change then, because another subject would not find that attempt's record.
 */
export class Call {
  readonly #stopwatch = new Stopwatch();
  readonly #maxRetryTimeoutMs: number;
  #backoffMs = INITIAL_BACKOFF_MS;
  #deadlineDateSeconds?: number;
  #isDeadlineFixed: boolean;
  #followsOverloadRefusal = false;
  /** The subject of the attempts that may have run. */
  #subject?: string;

  constructor(
    private readonly context: CallContext,
    private readonly request: CellRequest,
  ) {
    this.#maxRetryTimeoutMs = request.mayBeRepeat ? MAX_REPEAT_RETRY_TIMEOUT_MS : MAX_RETRY_TIMEOUT_MS;
    this.#isDeadlineFixed = request.mayBeRepeat;
  }

  /** Returns a node's response with status 200, or throws a `CellError`. */
  async runAttempts(): Promise<HttpResponse> {
    const { idempotencyKey, mayBeRepeat } = this.request;
    let mayBeApplied = false;
    this.context.retryBudget.recordCall();
    for (;;) {
      const outcome = await this.#sendAttempt();
      if (!(outcome instanceof AttemptFailure)) {
        return outcome;
      }
      const { error } = outcome;
      if (outcome.hasExpiredResult) {
        const message = `The command with idempotencyKey=${idempotencyKey} was applied: ${error.message}`;
        throw new ResultUnavailableError(message, error.status, error.code);
      }
      if (outcome.isRecorded) {
        throw error;
      }
      mayBeApplied ||= outcome.mayBeApplied;
      this.#followsOverloadRefusal = error.status === 429;
      this.#updateDeadline(outcome);
      if (!outcome.isRetryable || !(await this.#waitForRetry(outcome.retryAfterMs))) {
        throw idempotencyKey !== undefined && (mayBeApplied || mayBeRepeat)
          ? new OutcomeUnknownError(error, idempotencyKey, mayBeApplied)
          : error;
      }
    }
  }

  async #sendAttempt(): Promise<HttpResponse | AttemptFailure> {
    const { target, body, idempotencyKey, signal } = this.request;
    const token = (await this.#prepareAttempt()) ?? (await this.context.transport.obtainToken(target, signal));
    if (signal?.aborted) {
      const error = new FleetUnavailableError(`${target} was aborted`, 0, "", { cause: signal.reason });
      return new AttemptFailure(error).markUnsent();
    }
    if (token instanceof AttemptFailure) {
      return token;
    }
    const refusal = this.#findSubjectChange(token.subject);
    if (refusal) {
      return refusal;
    }
    const headers = { ...this.request.headers };
    if (idempotencyKey !== undefined) {
      headers["Idempotency-Key"] = idempotencyKey;
      headers["Cell-Deadline"] = String(this.#deadlineDateSeconds);
    }
    if (this.#followsOverloadRefusal) {
      headers["Cell-Retry"] = "true";
    }
    const response = await this.context.transport.sendRequest({ target, headers, body }, token, signal);
    // A proxy's own page can have status 200 too.
    const outcome =
      response instanceof AttemptFailure || (response.status === 200 && response.headers.has("Cell-Version"))
        ? response
        : classifyResponse(target, response);
    this.#recordSubject(token.subject, outcome);
    return outcome;
  }

  /** Refuses an attempt of a command that this or an earlier call may have applied under another subject. */
  #findSubjectChange(subject: string): AttemptFailure | undefined {
    const { target, idempotencyKey } = this.request;
    if (idempotencyKey === undefined) {
      return undefined;
    }
    const earlierSubject = this.#subject ?? this.context.keySubjects.findSubject(idempotencyKey) ?? subject;
    if (subject === earlierSubject) {
      return undefined;
    }
    const message = `${target} was not repeated, because the token's subject has changed from "${earlierSubject}" to "${subject}"`;
    const failure = new AttemptFailure(new InvalidRequestError(message, 0, "subject_changed")).markUnsent();
    failure.isRetryable = false;
    return failure;
  }

  #recordSubject(subject: string, outcome: HttpResponse | AttemptFailure): void {
    const { idempotencyKey } = this.request;
    if (idempotencyKey === undefined) {
      return;
    }
    if (!(outcome instanceof AttemptFailure) || outcome.isRecorded || outcome.hasExpiredResult) {
      this.context.keySubjects.recordResolution(idempotencyKey);
    } else if (outcome.mayBeApplied) {
      this.#subject = subject;
      this.context.keySubjects.recordUnknownOutcome(idempotencyKey, subject);
    }
  }

  /** Computes the deadline and checks that preconditions are safe, or returns why no attempt can be sent. */
  async #prepareAttempt(): Promise<AttemptFailure | undefined> {
    const { target, idempotencyKey, hasPrecondition, signal } = this.request;
    if (this.#deadlineDateSeconds !== undefined || (idempotencyKey === undefined && !hasPrecondition)) {
      return undefined;
    }
    const status = await waitUnlessAborted(this.context.statusCache.getStatus(), signal);
    if (status === undefined || status instanceof AttemptFailure) {
      return status;
    }
    if (hasPrecondition && !status.isFinalized) {
      this.context.statusCache.discardStatus();
      const message = `${target} has a precondition, which needs a finalized fleet, but isFinalized=false`;
      return new AttemptFailure(new FleetUnavailableError(message)).markUnsent();
    }
    const remainingMs = this.#maxRetryTimeoutMs + DELIVERY_TIMEOUT_MS - this.#stopwatch.measureElapsedMs();
    this.#deadlineDateSeconds = Math.floor(status.estimateDateSeconds() + remainingMs / 1000);
    return undefined;
  }

  /** Discards a deadline that came from an outdated store date, unless an attempt may have run. */
  #updateDeadline(failure: AttemptFailure): void {
    if (failure.error.code !== "request_expired") {
      this.#isDeadlineFixed ||= failure.mayBeApplied;
      return;
    }
    this.context.statusCache.discardStatus();
    if (!this.#isDeadlineFixed) {
      this.#deadlineDateSeconds = undefined;
    }
  }

  /** Returns false if no retry can start within the retry timeout. An empty budget extends the backoff. */
  async #waitForRetry(retryAfterMs: number): Promise<boolean> {
    const { signal } = this.request;
    const timeoutMs = Math.min(this.context.retryTimeoutMs, this.#maxRetryTimeoutMs);
    for (let minDelayMs = retryAfterMs; ; minDelayMs = 0) {
      const delayMs = Math.max(minDelayMs, this.#backoffMs / 2) * (1 + Math.random() / 2);
      this.#backoffMs = Math.min(this.#backoffMs * 1.5, MAX_BACKOFF_MS);
      if (this.#stopwatch.measureElapsedMs() + delayMs >= timeoutMs) {
        return false;
      }
      let timer: ReturnType<typeof setTimeout> | undefined;
      await waitUnlessAborted(new Promise((resolve) => (timer = setTimeout(resolve, delayMs))), signal);
      clearTimeout(timer);
      // This process may have been paused during the delay.
      if (signal?.aborted || this.#stopwatch.measureElapsedMs() >= timeoutMs) {
        return false;
      }
      if (this.context.retryBudget.tryAcquireRetry()) {
        return true;
      }
    }
  }
}

/** Resolves with the value of `promise`, or with `undefined` as soon as `signal` is aborted. */
function waitUnlessAborted<Value>(promise: Promise<Value>, signal?: AbortSignal): Promise<Value | undefined> {
  return new Promise((resolve, reject) => {
    const handleAbort = () => resolve(undefined);
    if (signal?.aborted) {
      handleAbort();
    }
    signal?.addEventListener("abort", handleAbort);
    void promise.then(resolve, reject).finally(() => signal?.removeEventListener("abort", handleAbort));
  });
}
