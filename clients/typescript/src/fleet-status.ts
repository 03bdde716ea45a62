import { FleetUnavailableError } from "./errors.js";
import { Stopwatch } from "./stopwatch.js";
import { AttemptFailure, classifyResponse, parseObject, type Transport } from "./transport.js";

const TARGET = "/v1/cells/fleet";
const MAX_AGE_MS = 30_000;

export class FleetStatus {
  readonly age = new Stopwatch();

  constructor(
    private readonly dateSeconds: number,
    /** Until the fleet is finalized, it may have a node that ignores preconditions. */
    readonly isFinalized: boolean,
  ) {}

  /** Returns the store's date. A suspension makes it too low, which only makes a node refuse the command. */
  estimateDateSeconds(): number {
    return this.dateSeconds + this.age.measureMonotonicMs() / 1000;
  }
}

/** Fetches the fleet's status when a call needs it. Concurrent calls share one request. */
export class FleetStatusCache {
  #status?: FleetStatus;
  #pendingFetch?: Promise<FleetStatus | AttemptFailure>;

  constructor(private readonly transport: Transport) {}

  async getStatus(): Promise<FleetStatus | AttemptFailure> {
    if (this.#status && this.#status.age.measureElapsedMs() < MAX_AGE_MS) {
      return this.#status;
    }
    return (this.#pendingFetch ??= this.#fetchStatus().finally(() => (this.#pendingFetch = undefined)));
  }

  discardStatus(): void {
    this.#status = undefined;
  }

  async #fetchStatus(): Promise<FleetStatus | AttemptFailure> {
    const token = await this.transport.obtainToken(TARGET);
    const response =
      token instanceof AttemptFailure
        ? token
        : await this.transport.sendRequest({ target: TARGET, headers: {} }, token);
    if (response instanceof AttemptFailure) {
      return response.markUnsent();
    }
    const { dateSeconds, hasLiveLease, isFinalized } = parseObject(response.body);
    if (response.status !== 200 || typeof dateSeconds !== "number") {
      return classifyResponse(TARGET, response).markUnsent();
    }
    if (hasLiveLease !== true) {
      const message = `${TARGET} reports hasLiveLease=false, so the node does not know the store's date`;
      return new AttemptFailure(new FleetUnavailableError(message)).markUnsent();
    }
    return (this.#status = new FleetStatus(dateSeconds, isFinalized === true));
  }
}
