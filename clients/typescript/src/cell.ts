import { Call, type CallContext, type CellRequest } from "./call.js";
import { decodeJson, encodeJson, encodeQuery, encodeSegment } from "./encoding.js";
import { ResultUnavailableError } from "./errors.js";
import type { CallParameters, CallResult } from "./openapi.js";
import { Subscription, type SubscriptionEvent } from "./subscription.js";

export interface Reply<Value> {
  readonly value: Value;
  /** The number of writes to the cell, for `withExpectedVersion`. */
  readonly version: number;
  /** Whether an earlier attempt with the idempotency key produced the result. */
  readonly replayed: boolean;
}

export interface QueryOptions {
  /** Ends the call with a `CellError`. It does not undo an attempt that was sent. */
  readonly signal?: AbortSignal;
}

export interface CommandOptions extends QueryOptions {
  /** Random by default. With your own key, each failure that the fleet has not recorded has an unknown outcome. */
  readonly idempotencyKey?: string;
}

/** Calls the methods of one cell. Immutable, and cheap to create with `FleetClient.getCell`. */
export class Cell<Commands, Queries, AllowsBigIntegers extends boolean = false> {
  constructor(
    private readonly context: CallContext,
    private readonly path: string,
    private readonly allowsBigIntegers: AllowsBigIntegers,
    private readonly precondition?: Readonly<Record<string, string>>,
  ) {}

  /** Returns a cell whose calls throw `PreconditionFailedError` if it has been written since `version`. */
  withExpectedVersion(version: number): Cell<Commands, Queries, AllowsBigIntegers> {
    if (!Number.isSafeInteger(version) || version < 0) {
      throw new TypeError(`version=${version} is invalid, expected the version of a Reply`);
    }
    return new Cell(this.context, this.path, this.allowsBigIntegers, { "If-Match": `"${version}"` });
  }

  /** Returns a cell whose commands throw `PreconditionFailedError` if it has state or an alarm. */
  withExpectedAbsence(): Cell<Commands, Queries, AllowsBigIntegers> {
    return new Cell(this.context, this.path, this.allowsBigIntegers, { "If-None-Match": "*" });
  }

  /** Returns a cell whose results have a `bigint` for each integer beyond ±(2^53 - 1). */
  withBigIntegers(): Cell<Commands, Queries, true> {
    return new Cell(this.context, this.path, true, this.precondition);
  }

  /** Runs a command at most once. */
  async sendCommand<Name extends keyof Commands & string>(
    method: Name,
    ...[argument, options]: CallParameters<Commands[Name], CommandOptions>
  ): Promise<Reply<CallResult<Commands[Name], AllowsBigIntegers>>> {
    const idempotencyKey = options?.idempotencyKey ?? createIdempotencyKey();
    if (!/^[!-~]{1,256}$/.test(idempotencyKey)) {
      throw new TypeError(
        `idempotencyKey=${JSON.stringify(idempotencyKey)} must have 1 to 256 visible ASCII characters`,
      );
    }
    return this.#sendRequest({
      target: `${this.path}/${encodeSegment("method", method)}`,
      headers: { "Content-Type": "application/json" },
      body: encodeJson(argument ?? {}),
      idempotencyKey,
      mayBeRepeat: idempotencyKey === options?.idempotencyKey,
      signal: options?.signal,
    });
  }

  /** Runs a query, which sees every command that was acknowledged before this call. */
  async sendQuery<Name extends keyof Queries & string>(
    method: Name,
    ...[argument, options]: CallParameters<Queries[Name], QueryOptions>
  ): Promise<Reply<CallResult<Queries[Name], AllowsBigIntegers>>> {
    return this.#sendRequest({
      target: `${this.path}/${encodeSegment("method", method)}${encodeQuery(argument ?? {})}`,
      headers: {},
      mayBeRepeat: false,
      signal: options?.signal,
    });
  }

  /**
   * Yields a query's current result, and then each change. It reconnects by itself, and ends when the loop is left or
   * the signal is aborted.
   */
  subscribeToQuery<Name extends keyof Queries & string>(
    method: Name,
    ...[argument, options]: CallParameters<Queries[Name], QueryOptions>
  ): AsyncGenerator<SubscriptionEvent<CallResult<Queries[Name], AllowsBigIntegers>>, void> {
    const request = {
      target: `${this.path}/${encodeSegment("method", method)}${encodeQuery(argument ?? {})}`,
      headers: { ...this.precondition, "Cell-Decimals": "string" },
    };
    const decodeValue = (json: string) =>
      decodeJson(json, this.allowsBigIntegers) as CallResult<Queries[Name], AllowsBigIntegers>;
    return new Subscription(this.context, request, decodeValue, options?.signal).streamEvents();
  }

  async #sendRequest<Value>(request: Omit<CellRequest, "hasPrecondition">): Promise<Reply<Value>> {
    const { headers, body } = await new Call(this.context, {
      ...request,
      headers: { ...request.headers, ...this.precondition, "Cell-Decimals": "string" },
      hasPrecondition: this.precondition !== undefined,
    }).runAttempts();
    const version = Number(headers.get("Cell-Version"));
    try {
      const value = decodeJson(body, this.allowsBigIntegers) as Value;
      return { value, version, replayed: headers.get("Idempotent-Replayed") === "true" };
    } catch (cause) {
      const message = `${request.target} succeeded at version=${version}, but its result is unreadable: ${String(cause)}`;
      throw new ResultUnavailableError(message, 200, "unreadable_result", { cause });
    }
  }
}

/** Avoids `crypto.randomUUID`, which a browser lacks on a page that it has loaded over plain HTTP. */
function createIdempotencyKey(): string {
  const words = crypto.getRandomValues(new Uint32Array(4));
  return Array.from(words, (word) => word.toString(16).padStart(8, "0")).join("");
}
