import { createParser, type EventSourceMessage } from "eventsource-parser";
import type { CallContext } from "./call.js";
import { type CellRejectedError, FleetUnavailableError, ResultUnavailableError } from "./errors.js";
import { Stopwatch } from "./stopwatch.js";
import { AttemptFailure, classifyResponse, type HttpRequest, parseObject } from "./transport.js";

const INITIAL_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 5_000;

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

  constructor(
    private readonly context: CallContext,
    private readonly request: HttpRequest,
    private readonly decodeValue: (json: string) => Value,
    private readonly signal?: AbortSignal,
  ) {}

  /** Ends when `signal` is aborted, and throws a `CellError` after a permanent error or the retry timeout. */
  async *streamEvents(): AsyncGenerator<SubscriptionEvent<Value>, void> {
    while (!this.signal?.aborted) {
      const failure = yield* this.#streamConnection();
      this.#outage ??= new Stopwatch();
      const delayMs = failure.retryAfterMs || this.#backoffMs * (0.5 + Math.random() / 2);
      this.#backoffMs = Math.min(this.#backoffMs * 2, MAX_BACKOFF_MS);
      if (this.signal?.aborted) {
        return;
      }
      if (!failure.isRetryable || this.#outage.measureElapsedMs() + delayMs >= this.context.retryTimeoutMs) {
        throw failure.error;
      }
      await sleep(delayMs, this.signal);
    }
  }

  /** Returns why the connection has ended. */
  async *#streamConnection(): AsyncGenerator<SubscriptionEvent<Value>, AttemptFailure> {
    const { target } = this.request;
    const messages: EventSourceMessage[] = [];
    let retryMs = 0;
    const parser = createParser({
      onEvent: (message) => messages.push(message),
      onRetry: (milliseconds) => (retryMs = milliseconds),
    });
    for await (const chunk of this.context.transport.streamResponse(this.request, this.signal)) {
      if (chunk instanceof AttemptFailure) {
        return chunk;
      }
      parser.feed(chunk);
      for (const message of messages.splice(0)) {
        if (message.event === "problem") {
          const failure = this.context.transport.replaceRefusedToken(classifyProblem(target, message.data));
          failure.retryAfterMs = failure.error.code === "token_expired" ? 0 : retryMs;
          return failure;
        }
        if (message.id !== undefined && !this.signal?.aborted) {
          yield* this.#decodeIfChanged(message);
        }
      }
    }
    return new AttemptFailure(new FleetUnavailableError(`The event stream of ${target} has ended`));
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
      ? { version, rejection: classifyProblem(this.request.target, message.data).error }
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

function classifyProblem(target: string, body: string): AttemptFailure {
  return classifyResponse(target, { status: Number(parseObject(body).status), headers: new Headers(), body });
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
