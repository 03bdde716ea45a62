"""Calls ConformanceCell through the classes that were generated from the node's OpenAPI document."""

import sys
from datetime import datetime
from typing import assert_type
from unittest import TestCase
from zoneinfo import ZoneInfo

import cellfleet
import cells

with cellfleet.FleetClient(sys.argv[1], api_token=sys.argv[2]) as client:
    cell = cells.ConformanceCell(client, "typed Python")
    assert assert_type(cell.increment_count().value["count"], int) == 1
    assert cell.with_expected_version(1).get_count().value["count"] == 1

    events = cell.subscribe_to_get_count()
    assert assert_type(next(events).value["count"], int) == 1
    cell.increment_count()
    assert next(events).value["count"] == 2
    events.close()

    scalars = cell.echo_scalars(
        {"integer": 2**63 - 1, "decimal": "19.90", "real": 0.5, "flag": True, "text": "a"}
    ).value
    assert assert_type(scalars["decimal"], str) == "19.90"
    forest: cells.ConformanceCellForest = {
        "trees": [{"@type": "Branch", "children": {"a": {"@type": "Leaf", "scalars": scalars}}}]
    }
    assert cell.echo_forest(forest, idempotency_key="forest-1").value == forest

    zoned_time = datetime(2027, 10, 31, 2, 30, tzinfo=ZoneInfo("Europe/Berlin"), fold=1)
    times = {"instant": zoned_time, "offsetTime": zoned_time, "zonedTime": zoned_time}
    for reply in (cell.send_command("echoBody", times), cell.send_query("echoParameters", times)):
        assert reply.value == {
            "instant": "2027-10-31T01:30:00Z",
            "offsetTime": "2027-10-31T02:30:00+01:00",
            "zonedTime": "2027-10-31T02:30:00+01:00[Europe/Berlin]",
        }

    # With --strict, mypy reports an ignore comment that is unused.
    with TestCase().assertRaises(cellfleet.InvalidRequestError):
        cell.reject_command({"code": 1})  # type: ignore[typeddict-item]
