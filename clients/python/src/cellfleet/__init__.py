"""Calls the cells of a cellfleet fleet, and retries each command so that it applies at most once."""

from ._client import Cell, FleetClient, Reply
from ._errors import (
    CellError,
    CellFailedError,
    CellRejectedError,
    FleetUnavailableError,
    InvalidRequestError,
    NotAppliedError,
    OutcomeUnknownError,
    PreconditionFailedError,
    ResultUnavailableError,
)
from ._subscription import SubscriptionEvent

__all__ = [
    "Cell",
    "CellError",
    "CellFailedError",
    "CellRejectedError",
    "FleetClient",
    "FleetUnavailableError",
    "InvalidRequestError",
    "NotAppliedError",
    "OutcomeUnknownError",
    "PreconditionFailedError",
    "Reply",
    "ResultUnavailableError",
    "SubscriptionEvent",
]
