"""Makes one call for each line of standard input, and prints its outcome. ClientDriver.java defines both formats."""

import json
import sys
from typing import Any

import cellfleet

ERROR_KINDS: dict[type[Exception], str] = {
    cellfleet.CellFailedError: "FAILED",
    cellfleet.CellRejectedError: "REJECTED",
    cellfleet.FleetUnavailableError: "UNAVAILABLE",
    cellfleet.InvalidRequestError: "INVALID",
    cellfleet.OutcomeUnknownError: "UNKNOWN",
    cellfleet.PreconditionFailedError: "PRECONDITION_FAILED",
    cellfleet.ResultUnavailableError: "APPLIED_WITHOUT_RESULT",
}


def invoke_method(invocation: dict[str, Any], events: list[object]) -> dict[str, object]:
    """Appends the events of a subscription to `events`."""
    with cellfleet.FleetClient(
        invocation["url"],
        api_token=invocation["apiToken"],
        retry_timeout_seconds=invocation["retryTimeoutMs"] / 1000,
        attempt_timeout_seconds=invocation["attemptTimeoutMs"] / 1000,
    ) as client:
        cell = client.get_cell("conformance", invocation["cellId"])
        if invocation["expectedVersion"] >= 0:
            cell = cell.with_expected_version(invocation["expectedVersion"])
        elif invocation["expectsAbsence"]:
            cell = cell.with_expected_absence()
        if invocation["lastEventVersion"] >= 0:
            for event in cell.subscribe_to_query(invocation["method"], invocation["argument"]):
                content = {"code": event.rejection.code} if event.rejection else {"value": event.value}
                events.append({"version": event.version, **content})
                if event.version >= invocation["lastEventVersion"]:
                    return {}
        if not invocation["isCommand"]:
            return vars(cell.send_query(invocation["method"], invocation["argument"]))
        key = invocation["idempotencyKey"] or None
        return vars(cell.send_command(invocation["method"], invocation["argument"], idempotency_key=key))


def describe_outcome(invocation: dict[str, Any], events: list[object]) -> dict[str, object]:
    try:
        return {"kind": "SUCCESS", **invoke_method(invocation, events)}
    except cellfleet.CellError as error:
        key = error.idempotency_key if isinstance(error, cellfleet.OutcomeUnknownError) else ""
        return {"kind": ERROR_KINDS[type(error)], "code": error.code, "idempotencyKey": key, "message": str(error)}
    except ValueError as error:
        return {"kind": "ILLEGAL_ARGUMENT", "message": str(error)}


for line in sys.stdin.buffer:
    received_events: list[object] = []
    print(json.dumps({**describe_outcome(json.loads(line), received_events), "events": received_events}), flush=True)
