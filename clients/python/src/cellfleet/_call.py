import random
import time
from collections.abc import Mapping
from dataclasses import dataclass

from urllib3 import BaseHTTPResponse

from ._errors import FleetUnavailableError, OutcomeUnknownError, ResultUnavailableError
from ._fleet_status import FleetStatusCache
from ._retry_budget import RetryBudget
from ._stopwatch import Stopwatch
from ._transport import AttemptFailure, Transport, classify_response

MAX_RETRY_TIMEOUT_SECONDS = 90
MAX_REPEAT_RETRY_TIMEOUT_SECONDS = 30
# From the last attempt's start to the cell's owner, including the error of the estimated store date.
DELIVERY_TIMEOUT_SECONDS = 15
INITIAL_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 10


@dataclass(frozen=True)
class CallContext:
    """What the calls of one client share."""

    transport: Transport
    status_cache: FleetStatusCache
    retry_budget: RetryBudget
    retry_timeout_seconds: float


@dataclass(frozen=True)
class CellRequest:
    # The encoded path and query.
    target: str
    precondition: Mapping[str, str]
    # A query has neither a body nor a key.
    body: bytes | None = None
    idempotency_key: str | None = None
    # Whether an earlier call, perhaps of another process, may have used idempotency_key.
    may_be_repeat: bool = False


class Call:
    """The attempts of one request. The calling thread owns it.

    Invariant: no attempt runs after the idempotency record of another has expired, which takes at least 170 s. A
    command with a new key runs within 90 + 15 s of its call. A repeat may start 120 s after the first call, and runs
    within another 30 + 15 s. `Cell-Deadline` enforces that, and never increases once an attempt may have run.
    """

    def __init__(self, context: CallContext, request: CellRequest) -> None:
        self._context = context
        self._request = request
        self._stopwatch = Stopwatch()
        self._max_retry_timeout_seconds = (
            MAX_REPEAT_RETRY_TIMEOUT_SECONDS if request.may_be_repeat else MAX_RETRY_TIMEOUT_SECONDS
        )
        self._backoff_seconds = INITIAL_BACKOFF_SECONDS
        self._deadline_date_seconds: int | None = None
        self._is_deadline_fixed = request.may_be_repeat
        self._follows_overload_refusal = False

    def run_attempts(self) -> BaseHTTPResponse:
        """Returns a node's response with status 200, or raises a `CellError`."""
        key = self._request.idempotency_key
        may_be_applied = False
        self._context.retry_budget.record_call()
        while isinstance(outcome := self._prepare_attempt() or self._send_attempt(), AttemptFailure):
            error = outcome.error
            if outcome.has_expired_result:
                message = f"The command with idempotency_key={key} was applied: {error}"
                raise ResultUnavailableError(message, error.status, error.code)
            if outcome.is_recorded:
                raise error
            may_be_applied |= outcome.may_be_applied
            self._follows_overload_refusal = error.status == 429
            self._update_deadline(outcome)
            if not outcome.is_retryable or not self._wait_for_retry(outcome.retry_after_seconds):
                if key is not None and (may_be_applied or self._request.may_be_repeat):
                    raise OutcomeUnknownError(error, key, may_be_applied) from error
                raise error
        return outcome

    def _prepare_attempt(self) -> AttemptFailure | None:
        """Computes the deadline and checks that preconditions are safe, or returns why no attempt can be sent."""
        request = self._request
        if self._deadline_date_seconds is not None or (request.idempotency_key is None and not request.precondition):
            return None
        status = self._context.status_cache.get_status()
        if isinstance(status, AttemptFailure):
            return status
        if request.precondition and not status.is_finalized:
            self._context.status_cache.discard_status()
            message = f"{request.target} has a precondition, which needs a finalized fleet, but isFinalized=false"
            return AttemptFailure(FleetUnavailableError(message), may_be_applied=False)
        remaining_seconds = (
            self._max_retry_timeout_seconds + DELIVERY_TIMEOUT_SECONDS - self._stopwatch.measure_elapsed_seconds()
        )
        self._deadline_date_seconds = int(status.estimate_date_seconds() + remaining_seconds)
        return None

    def _send_attempt(self) -> BaseHTTPResponse | AttemptFailure:
        request = self._request
        headers = {**request.precondition, "Cell-Decimals": "string"}
        if request.idempotency_key is not None:
            headers["Content-Type"] = "application/json"
            headers["Idempotency-Key"] = request.idempotency_key
            headers["Cell-Deadline"] = str(self._deadline_date_seconds)
        if self._follows_overload_refusal:
            headers["Cell-Retry"] = "true"
        response = self._context.transport.send_request(request.target, headers, request.body)
        # A proxy's own page can have status 200 too.
        if isinstance(response, AttemptFailure) or (response.status == 200 and "Cell-Version" in response.headers):
            return response
        return classify_response(request.target, response)

    def _update_deadline(self, failure: AttemptFailure) -> None:
        """Discards a deadline that came from an outdated store date, unless an attempt may have run."""
        if failure.error.code != "request_expired":
            self._is_deadline_fixed |= failure.may_be_applied
            return
        self._context.status_cache.discard_status()
        if not self._is_deadline_fixed:
            self._deadline_date_seconds = None

    def _wait_for_retry(self, min_delay_seconds: float) -> bool:
        """Returns False if no retry can start within the retry timeout. An empty budget extends the backoff."""
        timeout_seconds = min(self._context.retry_timeout_seconds, self._max_retry_timeout_seconds)
        while True:
            delay_seconds = max(min_delay_seconds, self._backoff_seconds / 2) * random.uniform(1, 1.5)
            self._backoff_seconds = min(self._backoff_seconds * 1.5, MAX_BACKOFF_SECONDS)
            if self._stopwatch.measure_elapsed_seconds() + delay_seconds >= timeout_seconds:
                return False
            time.sleep(delay_seconds)
            # This process may have been paused during the delay.
            if self._stopwatch.measure_elapsed_seconds() >= timeout_seconds:
                return False
            if self._context.retry_budget.try_acquire_retry():
                return True
            min_delay_seconds = 0
