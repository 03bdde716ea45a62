import pickle
import time
import unittest
from unittest import mock

from cellfleet import FleetClient, FleetUnavailableError, OutcomeUnknownError
from cellfleet._fleet_status import FleetStatus, FleetStatusCache
from cellfleet._retry_budget import RetryBudget
from cellfleet._transport import AttemptFailure, Transport, classify_problem

LOST_RESPONSE = AttemptFailure(FleetUnavailableError("The connection was reset"), may_be_applied=True)


def exhaust_budget(budget: RetryBudget) -> int:
    return sum(iter(budget.try_acquire_retry, False))


class RetryTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(mock.patch.object(FleetStatusCache, "get_status", return_value=FleetStatus(1_000_000, True)))
        self.send_request = self.enterContext(mock.patch.object(Transport, "send_request", return_value=LOST_RESPONSE))
        client = self.enterContext(FleetClient("http://127.0.0.1:1/", retry_timeout_seconds=0.5))
        self.cell = client.get_cell("cart", "alice")

    def test_budget_permits_burst_and_then_tenth_of_calls_and_ten_retries_per_second(self) -> None:
        clock = mock.Mock(return_value=0)
        budget = RetryBudget(clock)
        self.assertEqual(exhaust_budget(budget), 200)
        for _ in range(55):
            budget.record_call()
        self.assertEqual(exhaust_budget(budget), 5)
        clock.return_value = 2
        self.assertEqual(exhaust_budget(budget), 20)
        clock.return_value = 3600
        self.assertEqual(exhaust_budget(budget), 200)

    def test_sends_no_retry_while_budget_is_empty(self) -> None:
        with mock.patch.object(RetryBudget, "try_acquire_retry", return_value=False):
            self.assertRaises(OutcomeUnknownError, self.cell.send_command, "addItem")
        self.send_request.assert_called_once()

    def test_sends_no_retry_after_suspension_that_only_wall_clock_shows(self) -> None:
        wall_clock = self.enterContext(mock.patch("time.time", return_value=time.time()))

        def suspend_machine(_seconds: float) -> None:
            wall_clock.return_value += 600

        with mock.patch("time.sleep", suspend_machine):
            self.assertRaises(OutcomeUnknownError, self.cell.send_command, "addItem")
        self.send_request.assert_called_once()

    def test_reads_retry_after_that_is_date(self) -> None:
        headers = {"Date": "Thu, 04 Mar 2027 09:30:00 GMT", "Retry-After": "Thu, 04 Mar 2027 09:31:00 GMT"}
        self.assertEqual(classify_problem("/", 503, headers, b"").retry_after_seconds, 60)
        self.assertEqual(classify_problem("/", 503, {"Retry-After": "soon"}, b"").retry_after_seconds, 0)

    def test_unknown_outcome_keeps_its_key_when_pickled(self) -> None:
        error = pickle.loads(pickle.dumps(OutcomeUnknownError(FleetUnavailableError("Timeout", 504), "key-1", True)))
        self.assertEqual((error.idempotency_key, error.status, error.cause.status), ("key-1", 504, 504))
