import { type CallContext, MAX_RETRY_TIMEOUT_MS } from "./call.js";
import { Cell } from "./cell.js";
import { encodeSegment } from "./encoding.js";
import { FleetStatusCache } from "./fleet-status.js";
import { KeySubjects } from "./key-subjects.js";
import type { CellType, Methods } from "./openapi.js";
import { RetryBudget } from "./retry-budget.js";
import { type TokenProvider, TokenSource } from "./token-source.js";
import { Transport } from "./transport.js";

const MAX_ATTEMPT_TIMEOUT_MS = 3_600_000;

export interface ClientOptions {
  /** The fleet's `CELLFLEET_API_TOKEN`. It gives access to every cell, so never send it to a browser. */
  readonly apiToken?: string;
  /** Replaces `apiToken` in a browser. It is called for the first request, and whenever the token has expired. */
  readonly fetchToken?: TokenProvider;
  /** No retry starts later. 30,000 by default, and at most 90,000. 0 disables retries. */
  readonly retryTimeoutMs?: number;
  /** The wait for one response. 12,000 by default. */
  readonly attemptTimeoutMs?: number;
  /** Replaces the global `fetch`, for example to add tracing headers. */
  readonly fetch?: typeof fetch;
}

/** The client of one fleet. `Paths` is the type `paths` that openapi-typescript generates from `/v1/openapi.json`. */
export class FleetClient<Paths = unknown> {
  readonly #context: CallContext;

  /** @param url A load balancer or a node, optionally with a path prefix. */
  constructor(url: string | URL, options: ClientOptions = {}) {
    const { retryTimeoutMs = 30_000, attemptTimeoutMs = 12_000 } = options;
    checkRange("retryTimeoutMs", retryTimeoutMs, 0, MAX_RETRY_TIMEOUT_MS);
    checkRange("attemptTimeoutMs", attemptTimeoutMs, 1, MAX_ATTEMPT_TIMEOUT_MS);
    const transport = new Transport(
      parseBaseUrl(url),
      createTokenSource(options),
      attemptTimeoutMs,
      options.fetch ?? fetch,
    );
    const statusCache = new FleetStatusCache(transport);
    this.#context = {
      transport,
      statusCache,
      retryBudget: new RetryBudget(),
      keySubjects: new KeySubjects(),
      retryTimeoutMs,
    };
  }

  getCell<Type extends CellType<Paths>>(
    type: Type,
    id: string,
  ): Cell<Methods<Paths, Type, "post">, Methods<Paths, Type, "get">> {
    return new Cell(this.#context, `/v1/cells/${encodeSegment("type", type)}/${encodeSegment("id", id)}`, false);
  }
}

function checkRange(name: string, value: number, min: number, max: number): void {
  if (!(value >= min && value <= max)) {
    throw new RangeError(`${name}=${value} is out of range, expected ${min} to ${max}`);
  }
}

function createTokenSource({ apiToken = "", fetchToken }: ClientOptions): TokenSource {
  if (apiToken && fetchToken) {
    throw new TypeError("Expected either apiToken or fetchToken, got both");
  }
  if (!/^[ -~]*$/.test(apiToken.trim())) {
    throw new TypeError("apiToken must consist of printable ASCII characters");
  }
  return new TokenSource(fetchToken ?? apiToken);
}

function parseBaseUrl(url: string | URL): string {
  if (!/^https?:\/\/[^/?#@]+(\/[^?#]*)?$/i.test(String(url).trim())) {
    throw new TypeError("url must have the form http[s]://HOST[:PORT][/PREFIX], without credentials or a query");
  }
  return new URL(url).href.replace(/\/+$/, "");
}
