import multiprocessing
import queue
import threading
import time
import unittest
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

from cellfleet import FleetClient

TIMEOUT_SECONDS = 60


class Node(ThreadingHTTPServer):
    """Answers a query with its client's port. It hands each event stream to the test, after one result."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.streams: queue.Queue[RequestHandler] = queue.Queue()


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Node

    def do_GET(self) -> None:
        if self.headers["Accept"] != "text/event-stream":
            port = b"%5d" % self.client_address[1]
            self.wfile.write(b"HTTP/1.1 200 OK\r\nCell-Version: 1\r\nContent-Length: 5\r\n\r\n" + port)
            return
        self.is_closed = threading.Event()
        self.close_connection = True
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nConnection: close\r\n\r\n")
        self.send_results(1)
        self.server.streams.put(self)
        try:
            self.rfile.read()
        finally:
            self.is_closed.set()

    def send_results(self, *versions: int) -> None:
        self.wfile.write(b"".join(b"id: %d\ndata: %d\n\n" % (version, version) for version in versions))


class ConnectionTest(unittest.TestCase):
    def setUp(self) -> None:
        self.node = self.enterContext(Node())
        threading.Thread(target=self.node.serve_forever, daemon=True).start()
        self.addCleanup(self.node.shutdown)
        self.url = f"http://127.0.0.1:{self.node.server_port}"
        self.cell = self.enterContext(FleetClient(self.url)).get_cell("cart", "alice")

    def run_in_forked_process(self, function: Callable[[], None]) -> None:
        child = multiprocessing.get_context("fork").Process(target=function, daemon=True)
        child.start()
        child.join(TIMEOUT_SECONDS)
        self.assertEqual(child.exitcode, 0)

    def test_forked_process_uses_no_connection_of_its_parent(self) -> None:
        parent_port = self.cell.send_query("getPort").value

        self.run_in_forked_process(lambda: self.assertNotEqual(self.cell.send_query("getPort").value, parent_port))

        self.assertEqual(self.cell.send_query("getPort").value, parent_port)

    def test_forked_process_does_not_close_subscription_of_its_parent(self) -> None:
        events = self.cell.subscribe_to_query("getTotal")
        self.addCleanup(events.close)
        next(events)

        self.run_in_forked_process(events.close)

        self.node.streams.get(timeout=TIMEOUT_SECONDS).send_results(2)
        self.assertEqual(next(events).value, 2)

    def test_skips_results_that_arrive_while_consumer_is_busy(self) -> None:
        events = self.cell.subscribe_to_query("getTotal")
        self.addCleanup(events.close)
        next(events)
        stream = self.node.streams.get(timeout=TIMEOUT_SECONDS)

        stream.send_results(2, 3, 4)
        # The client closes the connection when it has read this event, and so every earlier one.
        stream.wfile.write(b'event: problem\ndata: {"status":503,"retryable":true}\n\n')
        stream.is_closed.wait(TIMEOUT_SECONDS)

        self.assertEqual(next(events).value, 4)

    def test_closes_connection_of_idle_subscription(self) -> None:
        with mock.patch("cellfleet._transport.COMMENT_INTERVAL_SECONDS", 3600), FleetClient(self.url) as client:
            events = client.get_cell("cart", "alice").subscribe_to_query("getTotal")
            next(events)

            events.close()

            self.assertTrue(self.node.streams.get(timeout=TIMEOUT_SECONDS).is_closed.wait(TIMEOUT_SECONDS))

    def test_keeps_connection_that_is_silent_for_longer_than_attempt_timeout(self) -> None:
        with FleetClient(self.url, attempt_timeout_seconds=0.5) as client:
            events = client.get_cell("cart", "alice").subscribe_to_query("getTotal")
            self.addCleanup(events.close)
            next(events)

            time.sleep(1.5)

            self.assertFalse(self.node.streams.get(timeout=TIMEOUT_SECONDS).is_closed.is_set())
