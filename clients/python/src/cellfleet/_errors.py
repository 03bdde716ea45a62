from typing import Self


class CellError(Exception):
    """A call that returned no result. Each of its three direct subclasses states what is known about the command.

    `status` is the HTTP status of the last attempt, or 0 if it got no response. `code` is the error code from the node
    or the cell, such as `insufficient_stock`, or "" if there is none.
    """

    def __init__(self, message: str, status: int = 0, code: str = "") -> None:
        super().__init__(message)
        self.status = status
        self.code = code


class NotAppliedError(CellError):
    """No attempt of the request was applied, or ever will be."""


class CellRejectedError(NotAppliedError):
    """Cell code rejected the request with `code`."""


class PreconditionFailedError(CellRejectedError):
    """The expected version or absence of the cell was false."""


class InvalidRequestError(NotAppliedError):
    """The token, type, method, argument or size is wrong, or the key's command was rejected or failed long ago."""


class CellFailedError(NotAppliedError):
    """Cell code threw or timed out, or stored data is corrupt."""


class FleetUnavailableError(NotAppliedError):
    """No node served the request before the retry timeout."""


class OutcomeUnknownError(CellError):
    """The command may have been applied, or may still be. Repeat it only with `idempotency_key`.

    `cause` is the failure of the last attempt, which says nothing about the other attempts. If
    `may_be_applied_by_this_call` is false, only an earlier call with `idempotency_key` can have applied the command.
    """

    def __init__(self, cause: NotAppliedError, idempotency_key: str, may_be_applied_by_this_call: bool) -> None:
        message = f"The command with idempotency_key={idempotency_key} may have been applied: {cause}"
        super().__init__(message, cause.status, cause.code)
        self.cause = cause
        self.idempotency_key = idempotency_key
        self.may_be_applied_by_this_call = may_be_applied_by_this_call

    def __reduce__(self) -> tuple[type[Self], tuple[NotAppliedError, str, bool]]:
        """Lets process pools and task queues pickle the error with its key."""
        return type(self), (self.cause, self.idempotency_key, self.may_be_applied_by_this_call)


class ResultUnavailableError(CellError):
    """The request succeeded, but its result has expired (`outcome_expired`) or is unreadable (`unreadable_result`)."""
