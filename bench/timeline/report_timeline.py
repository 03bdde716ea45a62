#!/usr/bin/env python3
"""Prints Markdown tables of a deploy, from the output directories of supervise_node.py."""

import argparse
import json
import math
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

# Each phase ends with the event of its name.
EVENTS = ("turn", "gate", "drain", "exit", "start", "join")
CPU_STATES = ("user", "kernel", "disk_wait", "steal", "idle")


@dataclass
class Machine:
    name: str
    records: list[dict[str, Any]]

    def get_time(self, event: str) -> float:
        return float(next(record["time"] for record in self.records if record["event"] == event))

    def get_duration(self, first_event: str, last_event: str) -> float:
        return self.get_time(last_event) - self.get_time(first_event)

    def get_usage(self, start_time: float, end_time: float) -> dict[str, float]:
        """Returns each CPU state's percentage of all cores, and the MB sent per second."""
        samples = [
            record
            for record in self.records
            if record["event"] == "sample" and start_time <= record["time"] <= end_time
        ]
        first, last = samples[0], samples[-1]
        tick_count = sum(last[state] - first[state] for state in CPU_STATES)
        usage = {state: 100 * (last[state] - first[state]) / tick_count for state in ("node", *CPU_STATES)}
        usage["sent MB/s"] = (last["sent_bytes"] - first["sent_bytes"]) / (last["time"] - first["time"]) / 1e6
        return usage

    def add_stage_totals(self, totals: dict[str, float], start_time: float, end_time: float) -> None:
        """Adds the growth of each stage counter. A new process starts its counters at 0."""
        previous: dict[tuple[int, str], float] = defaultdict(float)
        for record in self.records:
            if record["event"] == "stages":
                for name, value in record["values"].items():
                    key = (record["process_id"], name)
                    if start_time <= record["time"] <= end_time:
                        totals[name] += value - previous[key]
                    previous[key] = value


def get_quantiles(values: list[float]) -> list[float]:
    """Returns the median, the 90th percentile and the maximum."""
    return [sorted(values)[math.ceil(share * len(values)) - 1] for share in (0.5, 0.9, 1)]


def print_table(header: list[str], rows: list[tuple[str, list[float]]]) -> None:
    print("\n| " + " | ".join(header) + " |\n" + "| --- " * len(header) + "|")
    for name, values in rows:
        print(f"| {name} | " + " | ".join(f"{value:.2f}" for value in values) + " |")


def print_phases(machines: list[Machine]) -> None:
    rows = []
    for first_event, last_event in [*pairwise(EVENTS), (EVENTS[0], EVENTS[-1])]:
        durations = [machine.get_duration(first_event, last_event) for machine in machines]
        rows.append((f"{first_event} to {last_event}", [*get_quantiles(durations), sum(durations)]))
    print_table(["Phase, s", "Half", "90%", "Last", "Sum"], rows)


def print_slowest_machines(machines: list[Machine], start_time: float, end_time: float) -> None:
    rows = []
    for machine in sorted(machines, key=lambda machine: -machine.get_duration("turn", "join"))[:6]:
        usage = machine.get_usage(start_time, end_time)
        durations = [machine.get_duration(*events) for events in pairwise(EVENTS)]
        rows.append((machine.name, [*durations, usage["node"], usage["steal"], usage["sent MB/s"]]))
    print_table(["Slowest machine", *EVENTS[1:], "Node's CPU, %", "Steal, %", "Sent MB/s"], rows)


def print_usage(machines: list[Machine], start_time: float, end_time: float) -> None:
    usages = [machine.get_usage(start_time, end_time) for machine in machines]
    rows = [(name, get_quantiles([usage[name] for usage in usages])) for name in usages[0]]
    print_table(["Percent of a machine's cores", "Median", "90%", "Highest"], rows)


def print_stages(machines: list[Machine], start_time: float, end_time: float) -> None:
    totals: dict[str, float] = defaultdict(float)
    for machine in machines:
        machine.add_stage_totals(totals, start_time, end_time)
    for kind in ("command", "query"):
        prefix = f'{{kind="{kind}",stage="'
        request_count = totals[f'_count{prefix}entry"}}']
        stages = [name[len("_sum" + prefix) : -2] for name in totals if name.startswith("_sum" + prefix)]
        rows = []
        for stage in stages:
            seconds, count = (totals[f'{suffix}{prefix}{stage}"}}'] for suffix in ("_sum", "_count"))
            if count:
                rows.append(
                    (stage, [1000 * seconds / request_count, 100 * count / request_count, 1000 * seconds / count])
                )
        header = [f"Stage of a {kind}", "ms per request", "Requests that had it, %", "Their mean, ms"]
        print_table(header, sorted(rows, key=lambda row: -row[1][0]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    machines = [
        Machine(directory.name, [json.loads(line) for line in (directory / "timeline.jsonl").read_text().splitlines()])
        for directory in parser.parse_args().directories
    ]
    start_time = min(machine.get_time("turn") for machine in machines)
    finish_seconds = get_quantiles([machine.get_time("join") - start_time for machine in machines])
    print_table(["Seconds until", "Half", "90%", "Last"], [("Machines ran the new version", finish_seconds)])
    print_phases(machines)
    print_slowest_machines(machines, start_time, start_time + finish_seconds[2])
    print("\nThe following tables end when 90% of the machines had finished.")
    print_usage(machines, start_time, start_time + finish_seconds[1])
    print_stages(machines, start_time, start_time + finish_seconds[1])


if __name__ == "__main__":
    main()
