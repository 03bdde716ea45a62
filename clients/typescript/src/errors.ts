/** A call that returned no result. Each of its three direct subclasses states what is known about the command. */
export abstract class CellError extends Error {
  constructor(
    message: string,
    /** The HTTP status of the last attempt, or 0 if it got no response. */
    readonly status = 0,
    /** The error code from the node or the cell, such as `insufficient_stock`, or "" if there is none. */
    readonly code = "",
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** No attempt of the request was applied, or ever will be. */
export abstract class NotAppliedError extends CellError {}

/** Cell code rejected the request with `code`. */
export class CellRejectedError extends NotAppliedError {
  override name = "CellRejectedError";
}

/** The expected version or absence of the cell was false. */
export class PreconditionFailedError extends CellRejectedError {
  override name = "PreconditionFailedError";
}

/** The token, type, method, argument or size is wrong, or the key's command was rejected or failed long ago. */
export class InvalidRequestError extends NotAppliedError {
  override name = "InvalidRequestError";
}

/** Cell code threw or timed out, or stored data is corrupt. */
export class CellFailedError extends NotAppliedError {
  override name = "CellFailedError";
}

/** No node served the request before the retry timeout or the abort. */
export class FleetUnavailableError extends NotAppliedError {
  override name = "FleetUnavailableError";
}

/** The command may have been applied, or may still be. Repeat it only with `idempotencyKey`. */
export class OutcomeUnknownError extends CellError {
  override name = "OutcomeUnknownError";

  constructor(
    /** The failure of the last attempt, which says nothing about the other attempts. */
    override readonly cause: NotAppliedError,
    readonly idempotencyKey: string,
    /** If false, only an earlier call with `idempotencyKey` can have applied the command. */
    readonly mayBeAppliedByThisCall: boolean,
  ) {
    super(
      `The command with idempotencyKey=${idempotencyKey} may have been applied: ${cause.message}`,
      cause.status,
      cause.code,
    );
  }
}

/** The request succeeded, but its result has expired (`outcome_expired`) or is unreadable (`unreadable_result`). */
export class ResultUnavailableError extends CellError {
  override name = "ResultUnavailableError";
}
