import threading
import time
from collections.abc import Callable

from ._process_local import ProcessLocal

CAPACITY = 200.0
RETRIES_PER_CALL = 0.1
RETRIES_PER_SECOND = 10


class RetryBudget:
    """A token bucket for the retries of one client, so that an outage does not multiply its load. Thread-safe."""

    def __init__(self, get_time_seconds: Callable[[], float] = time.monotonic) -> None:
        self._get_time_seconds = get_time_seconds
        self._lock = ProcessLocal(threading.Lock)
        self._balance = CAPACITY
        self._refill_time_seconds = get_time_seconds()

    def record_call(self) -> None:
        with self._lock.get_value():
            self._add_retries(RETRIES_PER_CALL)

    def try_acquire_retry(self) -> bool:
        with self._lock.get_value():
            time_seconds = self._get_time_seconds()
            self._add_retries((time_seconds - self._refill_time_seconds) * RETRIES_PER_SECOND)
            self._refill_time_seconds = time_seconds
            if self._balance < 1:
                return False
            self._balance -= 1
            return True

    def _add_retries(self, count: float) -> None:
        self._balance = min(CAPACITY, self._balance + count)
