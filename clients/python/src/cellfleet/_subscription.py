import random
import time
from collections.abc import Generator, Mapping
from contextlib import closing
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from ._call import CallContext
from ._errors import NotAppliedError, ResultUnavailableError
from ._event_reader import EventReader, classify_event
from ._result_check import ResultDecoder
from ._stopwatch import Stopwatch
from ._transport import AttemptFailure

INITIAL_BACKOFF_SECONDS = 0.1
MAX_BACKOFF_SECONDS = 5

Value_co = TypeVar("Value_co", covariant=True)


@dataclass(frozen=True)
class SubscriptionEvent(Generic[Value_co]):
    """The query's result or rejection at `version`, the number of writes to the cell."""

    version: int
    _outcome: Value_co | NotAppliedError

    @property
    def rejection(self) -> NotAppliedError | None:
        return self._outcome if isinstance(self._outcome, NotAppliedError) else None

    @property
    def value(self) -> Value_co:
        """Raises the `CellRejectedError` of a rejection."""
        if isinstance(self._outcome, NotAppliedError):
            raise self._outcome
        return self._outcome


def stream_events(
    context: CallContext, target: str, headers: Mapping[str, str], decoder: ResultDecoder
) -> Generator[SubscriptionEvent[Any], None, None]:
    """Reconnects until a permanent error, or until no connection has delivered a result for the retry timeout."""
    outage: Stopwatch | None = Stopwatch()
    backoff_seconds = INITIAL_BACKOFF_SECONDS
    previous_content = None
    while True:
        response = context.transport.open_stream(target, headers)
        if isinstance(response, AttemptFailure):
            failure = response
        else:
            with closing(EventReader(context.transport, target, response)) as reader:
                while not isinstance(event := reader.take_event(), AttemptFailure):
                    outage, backoff_seconds = None, INITIAL_BACKOFF_SECONDS
                    # The first event of a further connection usually repeats the last result.
                    if (content := (event.get(b"event"), event.get(b"data"))) != previous_content:
                        previous_content = content
                        yield decode_event(target, event, decoder)
            failure = event
        outage = outage or Stopwatch()
        delay_seconds = failure.retry_after_seconds or backoff_seconds * random.uniform(0.5, 1)
        backoff_seconds = min(backoff_seconds * 2, MAX_BACKOFF_SECONDS)
        if (
            not failure.is_retryable
            or outage.measure_elapsed_seconds() + delay_seconds >= context.retry_timeout_seconds
        ):
            raise failure.error
        time.sleep(delay_seconds)


def decode_event(target: str, fields: Mapping[bytes, bytes], decoder: ResultDecoder) -> SubscriptionEvent[Any]:
    try:
        version = int(fields[b"id"])
        if fields.get(b"event") == b"rejection":
            return SubscriptionEvent(version, classify_event(target, fields).error)
        return SubscriptionEvent(version, decoder.decode_result(fields.get(b"data", b"")))
    except ValueError as cause:
        raise ResultUnavailableError(
            f"A result of {target} is unreadable: {cause}", 200, "unreadable_result"
        ) from cause
