import {
  CellFailedError,
  CellRejectedError,
  FleetUnavailableError,
  InvalidRequestError,
  type NotAppliedError,
  PreconditionFailedError,
} from "./errors.js";
import { RequestTimer } from "./request-timer.js";
import type { Token, TokenSource } from "./token-source.js";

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

/** A node sends a comment on an event stream after at most this silence. */
const COMMENT_INTERVAL_MS = 16_000;

/** Sends single HTTP requests, and follows no redirect. */
export class Transport {
  readonly #baseUrl: string;
  readonly #tokens: TokenSource;
  readonly #timeoutMs: number;
  readonly #fetch: typeof fetch;

  constructor(baseUrl: string, tokens: TokenSource, timeoutMs: number, fetchFunction: typeof fetch) {
    this.#baseUrl = baseUrl;
    this.#tokens = tokens;
    this.#timeoutMs = timeoutMs;
    this.#fetch = fetchFunction;
  }

  /** Returns the token for a request to `target`, or why that cannot be sent. */
  async obtainToken(target: string, signal?: AbortSignal): Promise<Token | AttemptFailure> {
    const timer = new RequestTimer(signal);
    try {
      return await timer.limitWait(this.#tokens.getToken(this.#timeoutMs), this.#timeoutMs);
    } catch (cause) {
      const message = `${target} was not sent, because fetchToken has returned no token: ${String(cause)}`;
      return new AttemptFailure(new FleetUnavailableError(message, 0, "", { cause })).markUnsent();
    } finally {
      timer.close();
    }
  }

  async sendRequest(request: HttpRequest, token: Token, signal?: AbortSignal): Promise<HttpResponse | AttemptFailure> {
    const timer = new RequestTimer(signal);
    try {
      const response = await timer.limitWait(
        this.#startRequest(request, token, timer).then(readResponse),
        this.#timeoutMs,
      );
      return response.status === 401 ? this.replaceRefusedToken(classifyResponse(request.target, response)) : response;
    } catch (cause) {
      return this.#describeFailure(request, cause);
    } finally {
      timer.close();
    }
  }

  /** Yields the text of an event stream as it arrives. A failure is the last element. */
  async *streamResponse(request: HttpRequest, signal?: AbortSignal): AsyncGenerator<string | AttemptFailure, void> {
    const token = await this.obtainToken(request.target, signal);
    if (token instanceof AttemptFailure) {
      yield token;
      return;
    }
    const timer = new RequestTimer(signal);
    try {
      const headers = { ...request.headers, Accept: "text/event-stream" };
      const response = await timer.limitWait(
        this.#startRequest({ ...request, headers }, token, timer),
        this.#timeoutMs,
      );
      if (response.status !== 200 || !response.headers.get("Content-Type")?.startsWith(headers.Accept)) {
        const refusal = await timer.limitWait(readResponse(response), this.#timeoutMs);
        yield this.replaceRefusedToken(classifyResponse(request.target, refusal));
        return;
      }
      const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
      while (reader) {
        const { value } = await timer.limitWait(reader.read(), COMMENT_INTERVAL_MS + this.#timeoutMs);
        if (value === undefined) {
          return;
        }
        yield value;
      }
    } catch (cause) {
      yield this.#describeFailure(request, cause);
    } finally {
      timer.close();
    }
  }

  /** Makes `failure` retryable if its cause is an expired or revoked token that can be replaced. */
  replaceRefusedToken(failure: AttemptFailure): AttemptFailure {
    failure.isRetryable ||= this.#tokens.discardRefusedToken(failure.error.code);
    return failure;
  }

  async #startRequest(request: HttpRequest, token: Token, timer: RequestTimer): Promise<Response> {
    const authorization = token.text ? { Authorization: `Bearer ${token.text}` } : undefined;
    // A browser's fetch throws if it is called as a method of another object.
    const response = await this.#fetch.call(undefined, this.#baseUrl + request.target, {
      method: request.body === undefined ? "GET" : "POST",
      headers: { ...authorization, ...request.headers },
      body: request.body,
      redirect: "manual",
      signal: timer.controller.signal,
    });
    if (response.ok) {
      this.#tokens.recordAcceptance();
    }
    return response;
  }

  #describeFailure(request: HttpRequest, cause: unknown): AttemptFailure {
    const detail = (cause as { cause?: { code?: string; message?: string } } | undefined)?.cause;
    const message = `${request.target} failed at ${this.#baseUrl}: ${detail?.message || detail?.code || String(cause)}`;
    const failure = new AttemptFailure(new FleetUnavailableError(message, 0, "", { cause }));
    return UNSENT_ERROR_CODES.has(detail?.code ?? "") ? failure.markUnsent() : failure;
  }
}

async function readResponse(response: Response): Promise<HttpResponse> {
  return { status: response.status, headers: response.headers, body: await response.text() };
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
  failure.retryAfterMs = parseRetryAfterMs(headers);
  return failure;
}

/** A proxy may send a date instead of seconds. That is by its own clock, which `Date` shows. */
function parseRetryAfterMs(headers: Headers): number {
  const value = headers.get("Retry-After") ?? "0";
  const nowMs = Date.parse(headers.get("Date") ?? "") || Date.now();
  return Math.max(Number.isNaN(Number(value)) ? Date.parse(value) - nowMs : Number(value) * 1000, 0) || 0;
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
