import {
  CellFailedError,
  CellRejectedError,
  FleetUnavailableError,
  InvalidRequestError,
  type NotAppliedError,
  PreconditionFailedError,
} from "./errors.js";

export interface HttpRequest {
  /** The encoded path and query. */
  readonly target: string;
  readonly headers: Readonly<Record<string, string>>;
  /** Present for a POST. */
  readonly body?: string;
}

export interface HttpResponse {
  readonly status: number;
  readonly headers: Headers;
  readonly body: string;
}

/** An attempt that produced no result. */
export class AttemptFailure {
  isRetryable = true;
  mayBeApplied = true;
  /** Whether every attempt with the idempotency key has this outcome. */
  isRecorded = false;
  /** Whether an earlier attempt succeeded, and its response has expired. */
  hasExpiredResult = false;
  retryAfterMs = 0;

  constructor(readonly error: NotAppliedError) {}

  markUnsent(): this {
    this.mayBeApplied = false;
    return this;
  }
}

const RETRYABLE_STATUSES = new Set([200, 421, 429, 502, 503, 504]);

/** Every node refuses such a request at all times, so a proxy's own repeats of it have failed too. */
const MALFORMED_REQUEST_CODES = new Set([
  "body_too_large",
  "invalid_id",
  "invalid_idempotency_key",
  "invalid_path",
  "invalid_precondition",
  "unknown_route",
]);

/** The codes with which Node.js reports that it had no connection. Browsers report no cause. */
const UNSENT_ERROR_CODES = new Set(["EAI_AGAIN", "ECONNREFUSED", "ENOTFOUND", "UND_ERR_CONNECT_TIMEOUT"]);

/** Sends single HTTP requests, and follows no redirect. */
export class Transport {
  readonly #baseUrl: string;
  readonly #headers: Record<string, string>;
  readonly #timeoutMs: number;
  readonly #fetch: typeof fetch;

  constructor(baseUrl: string, headers: Record<string, string>, timeoutMs: number, fetchFunction: typeof fetch) {
    this.#baseUrl = baseUrl;
    this.#headers = headers;
    this.#timeoutMs = timeoutMs;
    this.#fetch = fetchFunction;
  }

  async sendRequest(request: HttpRequest, signal?: AbortSignal): Promise<HttpResponse | AttemptFailure> {
    const controller = new AbortController();
    const abortRequest = () => controller.abort(signal?.reason);
    const timer = setTimeout(
      () => controller.abort(new Error(`no response within attemptTimeoutMs=${this.#timeoutMs}`)),
      this.#timeoutMs,
    );
    signal?.addEventListener("abort", abortRequest);
    try {
      // A browser's fetch throws if it is called as a method of another object.
      const response = await this.#fetch.call(undefined, this.#baseUrl + request.target, {
        method: request.body === undefined ? "GET" : "POST",
        headers: { ...this.#headers, ...request.headers },
        body: request.body,
        redirect: "manual",
        signal: controller.signal,
      });
      return { status: response.status, headers: response.headers, body: await response.text() };
    } catch (cause) {
      const detail = (cause as { cause?: { code?: string; message?: string } } | undefined)?.cause;
      const message = `${request.target} failed at ${this.#baseUrl}: ${detail?.message || detail?.code || String(cause)}`;
      const failure = new AttemptFailure(new FleetUnavailableError(message, 0, "", { cause }));
      return UNSENT_ERROR_CODES.has(detail?.code ?? "") ? failure.markUnsent() : failure;
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abortRequest);
    }
  }
}

/** Returns an empty object if `body` is no JSON object. */
export function parseObject(body: string): Record<string, unknown> {
  try {
    return { ...(JSON.parse(body) as object) };
  } catch {
    return {};
  }
}

/**
 * Classifies a response that has no result. The URL may name a proxy that repeats requests by itself, so a response
 * describes only the last of its tries, unless the fleet has recorded the outcome.
 */
export function classifyResponse(target: string, { status, headers, body }: HttpResponse): AttemptFailure {
  const problem = parseObject(body);
  const isFromNode = typeof problem.retryable === "boolean";
  const isRetryable = RETRYABLE_STATUSES.has(status);
  const code = isFromNode ? String(problem.code) : "";
  const detail = isFromNode ? String(problem.detail) : "the response is not from a cellfleet node";
  const ErrorClass = isRetryable || !isFromNode ? FleetUnavailableError : selectErrorClass(status);

  const failure = new AttemptFailure(
    new ErrorClass(`${target} failed with status=${status} code=${code}: ${detail}`, status, code),
  );
  failure.isRetryable = isRetryable;
  // A cell can reject a request with any code.
  failure.mayBeApplied = status === 409 || !MALFORMED_REQUEST_CODES.has(code);
  failure.isRecorded =
    isFromNode && (headers.get("Cell-Outcome-Recorded") ?? headers.get("Cell-Rejection-Recorded")) === "true";
  failure.hasExpiredResult = isFromNode && status === 410 && problem.applied === true;
  failure.retryAfterMs = Number(headers.get("Retry-After")) * 1000 || 0;
  return failure;
}

function selectErrorClass(status: number): new (message: string, status: number, code: string) => NotAppliedError {
  switch (status) {
    case 409:
      return CellRejectedError;
    case 412:
      return PreconditionFailedError;
    case 500:
      return CellFailedError;
    default:
      return InvalidRequestError;
  }
}
