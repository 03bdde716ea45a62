import time


class Stopwatch:
    """Measures the time since its creation."""

    def __init__(self) -> None:
        self._monotonic_start_seconds = time.monotonic()
        self._wall_start_seconds = time.time()

    def measure_monotonic_seconds(self) -> float:
        """Returns a lower bound, because the monotonic clock stops while the machine is suspended."""
        return time.monotonic() - self._monotonic_start_seconds

    def measure_elapsed_seconds(self) -> float:
        """Includes suspensions, and forward jumps of the wall clock."""
        return max(self.measure_monotonic_seconds(), time.time() - self._wall_start_seconds)
