from dataclasses import dataclass, field, replace

from ._errors import FleetUnavailableError
from ._stopwatch import Stopwatch
from ._transport import AttemptFailure, Transport, classify_response, parse_object

TARGET = "/v1/cells/fleet"
MAX_AGE_SECONDS = 30


@dataclass(frozen=True)
class FleetStatus:
    date_seconds: int
    # Until the fleet is finalized, it may have a node that ignores preconditions.
    is_finalized: bool
    age: Stopwatch = field(default_factory=Stopwatch)

    def estimate_date_seconds(self) -> float:
        """Returns the store's date. A suspension makes it too low, which only makes a node refuse the command."""
        return self.date_seconds + self.age.measure_monotonic_seconds()


class FleetStatusCache:
    """Fetches the fleet's status when a call needs it. It has no lock, so no thread waits for another's request."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._status: FleetStatus | None = None

    def get_status(self) -> FleetStatus | AttemptFailure:
        status = self._status
        if status and status.age.measure_elapsed_seconds() < MAX_AGE_SECONDS:
            return status
        result = self._fetch_status()
        if isinstance(result, AttemptFailure):
            return replace(result, may_be_applied=False)
        self._status = result
        return result

    def discard_status(self) -> None:
        self._status = None

    def _fetch_status(self) -> FleetStatus | AttemptFailure:
        response = self._transport.send_request(TARGET, {})
        if isinstance(response, AttemptFailure):
            return response
        document = parse_object(response.data)
        if response.status != 200 or not isinstance(document.get("dateSeconds"), int):
            return classify_response(TARGET, response)
        if document.get("hasLiveLease") is not True:
            message = f"{TARGET} reports hasLiveLease=false, so the node does not know the store's date"
            return AttemptFailure(FleetUnavailableError(message), may_be_applied=False)
        return FleetStatus(document["dateSeconds"], document.get("isFinalized") is True)
