import type { EventSourceMessage } from "eventsource-parser";
import type { CallContext } from "./call.js";
import { type CellRejectedError, ResultUnavailableError } from "./errors.js";
import { classifyEvent, EventReader } from "./event-reader.js";
import { Stopwatch } from "./stopwatch.js";
import { AttemptFailure, type HttpRequest } from "./transport.js";

const INITIAL_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 5_000;
/** A consumer that takes this long may have blocked the event loop, and with it the reader. */
const SLOW_CONSUMER_MS = 10;

/** The query's result or rejection at `version`, the number of writes to the cell. */
export type SubscriptionEvent<Value> =
  | { readonly version: number; readonly value: Value; readonly rejection?: undefined }
  | { readonly version: number; readonly value?: undefined; readonly rejection: CellRejectedError };

/** The successive connections of one subscription. */
export class Subscription<Value> {
  /** Runs while no connection has delivered a result. */
  #outage? = new Stopwatch();
  #backoffMs = INITIAL_BACKOFF_MS;
  #previousMessage?: EventSourceMessage;
  /** Aborted when the subscription ends, for any reason. */
  readonly #controller = new AbortController();

  constructor(
    private readonly context: CallContext,
    private readonly request: HttpRequest,
    private readonly decodeValue: (json: string) => Value,
    private readonly signal?: AbortSignal,
  ) {}

  /** Ends when `signal` is aborted, and throws a `CellError` after a permanent error or the retry timeout. */
  streamEvents(): AsyncGenerator<SubscriptionEvent<Value>, void> {
    const events = this.#streamUntilAborted();
    // A generator queues these calls behind a pending next(), which an idle stream never completes.
    const finishGenerator = events.return.bind(events);
    const failGenerator = events.throw.bind(events);
    events.return = (value) => {
      this.#controller.abort();
      return finishGenerator(value);
    };
    events.throw = (error) => {
      this.#controller.abort();
      return failGenerator(error);
    };
    return events;
  }

  async *#streamUntilAborted(): AsyncGenerator<SubscriptionEvent<Value>, void> {
    const abortSubscription = () => this.#controller.abort();
    this.signal?.addEventListener("abort", abortSubscription);
    try {
      while (!this.signal?.aborted && !this.#controller.signal.aborted) {
        await this.#waitForReconnection(yield* this.#streamConnection());
      }
    } finally {
      this.signal?.removeEventListener("abort", abortSubscription);
      abortSubscription();
    }
  }

  /** Returns why the connection has ended, or nothing after an abort. */
  async *#streamConnection(): AsyncGenerator<SubscriptionEvent<Value>, AttemptFailure | undefined> {
    const { signal } = this.#controller;
    const reader = new EventReader(this.context.transport, this.request, signal);
    for (let isConsumerSlow = false; ;) {
      await reader.waitForMessage();
      if (isConsumerSlow) {
        // Lets the reader skip the further results that have already arrived.
        await sleep(0, signal);
      }
      const message = signal.aborted ? undefined : reader.takeMessage();
      if (message === undefined || message instanceof AttemptFailure) {
        return message;
      }
      const consumerTime = new Stopwatch();
      yield* this.#decodeIfChanged(message);
      isConsumerSlow = consumerTime.measureMonotonicMs() >= SLOW_CONSUMER_MS;
    }
  }

  /** Throws the error of `failure` if it is permanent, or if the retry timeout would pass. */
  async #waitForReconnection(failure?: AttemptFailure): Promise<void> {
    if (!failure) {
      return;
    }
    this.#outage ??= new Stopwatch();
    const delayMs = failure.retryAfterMs || this.#backoffMs * (0.5 + Math.random() / 2);
    this.#backoffMs = Math.min(this.#backoffMs * 2, MAX_BACKOFF_MS);
    if (!failure.isRetryable || this.#outage.measureElapsedMs() + delayMs >= this.context.retryTimeoutMs) {
      throw failure.error;
    }
    await sleep(delayMs, this.#controller.signal);
  }

  /** The first event of a further connection usually repeats the last result. */
  *#decodeIfChanged(message: EventSourceMessage): Generator<SubscriptionEvent<Value>> {
    this.#outage = undefined;
    this.#backoffMs = INITIAL_BACKOFF_MS;
    const previous = this.#previousMessage;
    this.#previousMessage = message;
    if (message.data === previous?.data && message.event === previous.event) {
      return;
    }
    const version = Number(message.id);
    yield message.event === "rejection"
      ? { version, rejection: classifyEvent(this.request.target, message.data).error }
      : { version, value: this.#decodeResult(message.data, version) };
  }

  #decodeResult(json: string, version: number): Value {
    try {
      return this.decodeValue(json);
    } catch (cause) {
      const message = `The result of ${this.request.target} at version=${version} is unreadable: ${String(cause)}`;
      throw new ResultUnavailableError(message, 200, "unreadable_result", { cause });
    }
  }
}

function sleep(delayMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const finishSleep = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finishSleep);
      resolve();
    };
    const timer = setTimeout(finishSleep, delayMs);
    signal?.addEventListener("abort", finishSleep);
  });
}
