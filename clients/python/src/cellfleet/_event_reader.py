import os
import threading
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import replace

from urllib3 import BaseHTTPResponse

from ._errors import FleetUnavailableError
from ._transport import AttemptFailure, Transport, classify_problem, parse_object

EventFields = dict[bytes, bytes]


class EventReader:
    """Reads one connection of a subscription on a thread of its own, and holds only the latest result."""

    def __init__(self, transport: Transport, target: str, response: BaseHTTPResponse) -> None:
        self._target = target
        self._response = response
        self._process_id = os.getpid()
        self._changed = threading.Condition()
        self._unread_event: EventFields | None = None
        self._failure: AttemptFailure | None = None
        threading.Thread(target=self._read_events, args=[transport], name="cellfleet-subscription", daemon=True).start()

    def take_event(self) -> EventFields | AttemptFailure:
        """Waits for the latest unread result or rejection. After the last one, returns why the connection has ended."""
        # A forked child has neither the thread nor a right to the socket.
        if os.getpid() != self._process_id:
            return self._describe_end()
        with self._changed:
            while not (event := self._unread_event or self._failure):
                self._changed.wait()
            self._unread_event = None
            return event

    def close(self) -> None:
        """Interrupts the thread's read. The thread then closes the connection."""
        if os.getpid() == self._process_id:
            # These errors mean that the connection is already closed.
            with suppress(OSError, RuntimeError, ValueError):
                self._response.shutdown()

    def _read_events(self, transport: Transport) -> None:
        failure = self._describe_end()
        try:
            for event in parse_events(transport.read_chunks(self._target, self._response)):
                if isinstance(event, AttemptFailure):
                    failure = event
                elif event.get(b"event") == b"problem":
                    retry_seconds = int(event.get(b"retry", 0)) / 1000
                    failure = replace(classify_event(self._target, event), retry_after_seconds=retry_seconds)
                    break
                elif b"id" in event:
                    with self._changed:
                        self._unread_event = event
                        self._changed.notify()
        finally:
            with self._changed:
                self._failure = failure
                self._changed.notify()
            self._response.close()
            self._response.release_conn()

    def _describe_end(self) -> AttemptFailure:
        error = FleetUnavailableError(f"The event stream of {self._target} has ended")
        return AttemptFailure(error, may_be_applied=False)


def parse_events(chunks: Iterator[bytes | AttemptFailure]) -> Iterator[EventFields | AttemptFailure]:
    """Yields the fields of each complete event. A node writes each field on one line."""
    unparsed = b""
    for chunk in chunks:
        if isinstance(chunk, AttemptFailure):
            yield chunk
            return
        *events, unparsed = (unparsed + chunk).split(b"\n\n")
        for event in events:
            yield {name: value for name, _, value in (line.partition(b": ") for line in event.split(b"\n"))}


def classify_event(target: str, fields: Mapping[bytes, bytes]) -> AttemptFailure:
    body = fields.get(b"data", b"")
    return classify_problem(target, parse_object(body).get("status", 0), {}, body)
