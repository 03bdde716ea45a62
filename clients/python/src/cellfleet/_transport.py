import json
import re
import ssl
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from email.utils import parsedate_to_datetime
from typing import Any

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError

from ._errors import (
    CellFailedError,
    CellRejectedError,
    FleetUnavailableError,
    InvalidRequestError,
    NotAppliedError,
    PreconditionFailedError,
)
from ._pool import create_pool
from ._process_local import ProcessLocal

# A node sends a comment on an event stream after at most this silence.
COMMENT_INTERVAL_SECONDS = 16
MAX_CHUNK_BYTES = 64 << 10
RETRYABLE_STATUSES = {200, 421, 429, 502, 503, 504}
ERROR_CLASSES: dict[int, type[NotAppliedError]] = {
    409: CellRejectedError,
    412: PreconditionFailedError,
    500: CellFailedError,
}

# Every node refuses such a request at all times, so a proxy's own repeats of it have failed too.
MALFORMED_REQUEST_CODES = {
    "body_too_large",
    "invalid_id",
    "invalid_idempotency_key",
    "invalid_path",
    "invalid_precondition",
    "unknown_route",
}


@dataclass(frozen=True)
class AttemptFailure:
    """An attempt that produced no result."""

    error: NotAppliedError
    may_be_applied: bool
    is_retryable: bool = True
    # Whether every attempt with the idempotency key has this outcome.
    is_recorded: bool = False
    # Whether an earlier attempt succeeded, and its response has expired.
    has_expired_result: bool = False
    retry_after_seconds: float = 0


class Transport:
    """Sends single HTTP requests on a pool of connections, and follows no redirect. Thread-safe."""

    def __init__(self, url: str, api_token: str, timeout_seconds: float, ssl_context: ssl.SSLContext | None) -> None:
        if not re.fullmatch(r"(?i)https?://[^/?#@]+(/[^?#]*)?", url):
            raise ValueError("url must have the form http[s]://HOST[:PORT][/PREFIX], without credentials or a query")
        if not re.fullmatch("[ -~]*", api_token):
            raise ValueError("api_token must consist of printable ASCII characters")
        self._url = url
        self._path_prefix = (urllib3.util.parse_url(url).path or "").rstrip("/")
        self._headers = {"Authorization": f"Bearer {api_token}"} if api_token else {}
        self._pool = ProcessLocal(lambda: create_pool(url, timeout_seconds, ssl_context))
        self._stream_timeout = urllib3.Timeout(connect=timeout_seconds, read=COMMENT_INTERVAL_SECONDS + timeout_seconds)
        self._is_closed = False

    def send_request(
        self, target: str, headers: Mapping[str, str], body: bytes | None = None, **urlopen_options: Any
    ) -> urllib3.BaseHTTPResponse | AttemptFailure:
        if self._is_closed:
            error = FleetUnavailableError(f"{target} was not sent, because the client is closed")
            return AttemptFailure(error, may_be_applied=False, is_retryable=False)
        method = "GET" if body is None else "POST"
        try:
            return self._pool.get_value().urlopen(
                method,
                self._path_prefix + target,
                body,
                {**self._headers, **headers},
                redirect=False,
                **urlopen_options,
            )
        except HTTPError as cause:
            return self._describe_failure(target, cause)

    def open_stream(self, target: str, headers: Mapping[str, str]) -> urllib3.BaseHTTPResponse | AttemptFailure:
        """Returns the response of an event stream, which the caller must close."""
        headers = {**headers, "Accept": "text/event-stream"}
        response = self.send_request(target, headers, preload_content=False, timeout=self._stream_timeout)
        if isinstance(response, AttemptFailure) or (
            response.status == 200 and response.headers.get("Content-Type", "").startswith(headers["Accept"])
        ):
            return response
        try:
            return classify_response(target, response)
        except HTTPError as cause:
            return self._describe_failure(target, cause)
        finally:
            response.close()
            response.release_conn()

    def read_chunks(self, target: str, response: urllib3.BaseHTTPResponse) -> Iterator[bytes | AttemptFailure]:
        """Yields the bytes of an event stream as they arrive. A failure is the last element."""
        try:
            while not self._is_closed and (chunk := response.read1(MAX_CHUNK_BYTES)):
                yield chunk
        except HTTPError as cause:
            yield self._describe_failure(target, cause)

    def _describe_failure(self, target: str, cause: HTTPError) -> AttemptFailure:
        error = FleetUnavailableError(f"{target} failed at {self._url}: {cause}")
        error.__cause__ = cause
        # ConnectTimeoutError is also the base class for a refused connection and an unknown host.
        return AttemptFailure(error, may_be_applied=not isinstance(cause, ConnectTimeoutError))

    def close(self) -> None:
        self._is_closed = True
        self._pool.get_value().close()


def parse_object(body: bytes) -> dict[str, Any]:
    """Returns an empty dict if `body` is no JSON object."""
    try:
        value = json.loads(body)
    except ValueError:
        return {}
    return value if isinstance(value, dict) else {}


def classify_response(target: str, response: urllib3.BaseHTTPResponse) -> AttemptFailure:
    return classify_problem(target, response.status, response.headers, response.data)


def classify_problem(target: str, status: int, headers: Mapping[str, str], body: bytes) -> AttemptFailure:
    """Classifies a response that has no result.

    The URL may name a proxy that repeats requests by itself, so a response describes only the last of its tries, unless
    the fleet has recorded the outcome.
    """
    problem = parse_object(body)
    is_from_node = isinstance(problem.get("retryable"), bool)
    is_retryable = status in RETRYABLE_STATUSES
    code = str(problem.get("code")) if is_from_node else ""
    detail = problem.get("detail") if is_from_node else "the response is not from a cellfleet node"
    error_class = (
        FleetUnavailableError if is_retryable or not is_from_node else ERROR_CLASSES.get(status, InvalidRequestError)
    )
    recorded_header = headers.get("Cell-Outcome-Recorded", headers.get("Cell-Rejection-Recorded"))
    return AttemptFailure(
        error_class(f"{target} failed with status={status} code={code}: {detail}", status, code),
        # A cell can reject a request with any code.
        may_be_applied=status == 409 or code not in MALFORMED_REQUEST_CODES,
        is_retryable=is_retryable,
        is_recorded=is_from_node and recorded_header == "true",
        has_expired_result=is_from_node and status == 410 and problem.get("applied") is True,
        retry_after_seconds=parse_retry_after_seconds(headers),
    )


def parse_retry_after_seconds(headers: Mapping[str, str]) -> float:
    """A proxy may send a date instead of seconds. That is by its own clock, which `Date` shows."""
    value = headers.get("Retry-After", "0")
    if value.isdecimal():
        return float(value)
    try:
        now_seconds = parsedate_to_datetime(headers["Date"]).timestamp() if "Date" in headers else time.time()
        return max(parsedate_to_datetime(value).timestamp() - now_seconds, 0)
    except ValueError:
        return 0
