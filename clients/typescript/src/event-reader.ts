import { createParser, type EventSourceMessage } from "eventsource-parser";
import { FleetUnavailableError } from "./errors.js";
import { AttemptFailure, classifyResponse, type HttpRequest, parseObject, type Transport } from "./transport.js";

/** Reads one connection of a subscription as fast as it delivers, and holds only the latest result. */
export class EventReader {
  #unreadMessage?: EventSourceMessage;
  #failure?: AttemptFailure;
  #notifyConsumer = () => {};

  /** An abort of `signal` closes the connection. */
  constructor(transport: Transport, request: HttpRequest, signal: AbortSignal) {
    void this.#readMessages(transport, request, signal).then((failure) => {
      this.#failure = failure;
      this.#notifyConsumer();
    });
  }

  /** Resolves when `takeMessage` has something to return. */
  async waitForMessage(): Promise<void> {
    if (!this.#unreadMessage && !this.#failure) {
      await new Promise<void>((resolve) => (this.#notifyConsumer = resolve));
    }
  }

  /** Returns the latest unread result or rejection, and after the last one why the connection has ended. */
  takeMessage(): EventSourceMessage | AttemptFailure | undefined {
    const message = this.#unreadMessage ?? this.#failure;
    this.#unreadMessage = undefined;
    return message;
  }

  async #readMessages(transport: Transport, request: HttpRequest, signal: AbortSignal): Promise<AttemptFailure> {
    let problem: AttemptFailure | undefined;
    let retryMs = 0;
    const parser = createParser({
      onRetry: (milliseconds) => (retryMs = milliseconds),
      onEvent: (message) => {
        if (message.event === "problem") {
          problem = transport.replaceRefusedToken(classifyEvent(request.target, message.data));
          problem.retryAfterMs = problem.error.code === "token_expired" ? 0 : retryMs;
        } else if (message.id !== undefined) {
          this.#unreadMessage = message;
          this.#notifyConsumer();
        }
      },
    });
    for await (const chunk of transport.streamResponse(request, signal)) {
      if (chunk instanceof AttemptFailure) {
        return chunk;
      }
      parser.feed(chunk);
      if (problem) {
        return problem;
      }
    }
    return new AttemptFailure(new FleetUnavailableError(`The event stream of ${request.target} has ended`));
  }
}

export function classifyEvent(target: string, body: string): AttemptFailure {
  return classifyResponse(target, { status: Number(parseObject(body).status), headers: new Headers(), body });
}
