import copy
import re
import ssl
import uuid
from collections.abc import Generator, Mapping
from dataclasses import dataclass
from typing import Any, ClassVar, Generic, Self, TypeVar

from ._call import MAX_RETRY_TIMEOUT_SECONDS, Call, CallContext, CellRequest
from ._encoding import encode_json, encode_query, encode_segment
from ._errors import ResultUnavailableError
from ._fleet_status import FleetStatusCache
from ._result_check import ResultDecoder, Schema
from ._retry_budget import RetryBudget
from ._subscription import SubscriptionEvent, stream_events
from ._transport import Transport

Value_co = TypeVar("Value_co", covariant=True)


@dataclass(frozen=True)
class Reply(Generic[Value_co]):
    value: Value_co
    # The number of writes to the cell, for with_expected_version.
    version: int
    # Whether an earlier attempt with the idempotency key produced the result.
    replayed: bool


class FleetClient:
    """The client of one fleet. Threads may share it, and a forked process opens its own connections.

    Args:
        url: A load balancer or a node, optionally with a path prefix.
        api_token: The fleet's `CELLFLEET_API_TOKEN`.
        retry_timeout_seconds: No retry starts later. At most 90; 0 disables retries.
        attempt_timeout_seconds: The wait for a connection and a response, and for each further part of its body.
        ssl_context: Replaces the system's certificate authorities and TLS settings.
    """

    def __init__(
        self,
        url: str,
        *,
        api_token: str | None = None,
        retry_timeout_seconds: float = 30,
        attempt_timeout_seconds: float = 12,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        if not 0 <= retry_timeout_seconds <= MAX_RETRY_TIMEOUT_SECONDS:
            raise ValueError(f"{retry_timeout_seconds=} is out of range, expected 0 to {MAX_RETRY_TIMEOUT_SECONDS}")
        if not attempt_timeout_seconds > 0:
            raise ValueError(f"{attempt_timeout_seconds=} is out of range, expected a positive number")
        transport = Transport(url.strip(), (api_token or "").strip(), attempt_timeout_seconds, ssl_context)
        self._context = CallContext(transport, FleetStatusCache(transport), RetryBudget(), retry_timeout_seconds)

    def get_cell(self, cell_type: str, cell_id: str) -> "Cell":
        return Cell(self, cell_type, cell_id)

    def close(self) -> None:
        self._context.transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.close()


class Cell:
    """Calls the methods of one cell. Immutable, and cheap to create. `cellfleet-generate` writes typed subclasses."""

    # A generated subclass has the schema of each method's result, and the named schemas to which those refer.
    _result_schemas: ClassVar[Mapping[str, Schema]] = {}
    _named_schemas: ClassVar[Mapping[str, Schema]] = {}

    def __init__(self, client: FleetClient, cell_type: str, cell_id: str) -> None:
        self._context = client._context
        self._path = f"/v1/cells/{encode_segment('cell_type', cell_type)}/{encode_segment('cell_id', cell_id)}"
        self._precondition: Mapping[str, str] = {}

    def with_expected_version(self, version: int) -> Self:
        """Returns a cell whose calls raise `PreconditionFailedError` if it has been written since `version`."""
        if type(version) is not int or version < 0:
            raise ValueError(f"{version=} is invalid, expected the version of a Reply")
        return self._copy_with_precondition({"If-Match": f'"{version}"'})

    def with_expected_absence(self) -> Self:
        """Returns a cell whose commands raise `PreconditionFailedError` if it has state or an alarm."""
        return self._copy_with_precondition({"If-None-Match": "*"})

    def send_command(
        self, method: str, argument: Mapping[str, object] | None = None, *, idempotency_key: str | None = None
    ) -> Reply[Any]:
        """Runs a command at most once.

        `idempotency_key` is random by default. With your own key, each failure that the fleet has not recorded has an
        unknown outcome.
        """
        if idempotency_key is not None and not re.fullmatch("[!-~]{1,256}", idempotency_key):
            raise ValueError(f"{idempotency_key=} must have 1 to 256 visible ASCII characters")
        return self._send_request(
            method,
            CellRequest(
                f"{self._path}/{encode_segment('method', method)}",
                self._precondition,
                encode_json({} if argument is None else argument),
                idempotency_key or str(uuid.uuid4()),
                may_be_repeat=idempotency_key is not None,
            ),
        )

    def send_query(self, method: str, argument: Mapping[str, object] | None = None) -> Reply[Any]:
        """Runs a query, which sees every command that was acknowledged before this call."""
        return self._send_request(method, CellRequest(self._format_query(method, argument), self._precondition))

    def subscribe_to_query(
        self, method: str, argument: Mapping[str, object] | None = None
    ) -> Generator[SubscriptionEvent[Any], None, None]:
        """Yields a query's current result, and then each change. It reconnects by itself until it is closed."""
        headers = {**self._precondition, "Cell-Decimals": "string"}
        return stream_events(self._context, self._format_query(method, argument), headers, self._create_decoder(method))

    def _create_decoder(self, method: str) -> ResultDecoder:
        return ResultDecoder(self._result_schemas.get(method, {}), self._named_schemas)

    def _format_query(self, method: str, argument: Mapping[str, object] | None) -> str:
        return f"{self._path}/{encode_segment('method', method)}{encode_query(argument or {})}"

    def _copy_with_precondition(self, precondition: Mapping[str, str]) -> Self:
        cell = copy.copy(self)
        cell._precondition = precondition
        return cell

    def _send_request(self, method: str, request: CellRequest) -> Reply[Any]:
        response = Call(self._context, request).run_attempts()
        try:
            version = int(response.headers["Cell-Version"])
            value = self._create_decoder(method).decode_result(response.data)
            return Reply(value, version, response.headers.get("Idempotent-Replayed") == "true")
        except ValueError as cause:
            message = f"{request.target} succeeded, but its result is unreadable: {cause}"
            raise ResultUnavailableError(message, 200, "unreadable_result") from cause
