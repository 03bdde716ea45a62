#!/usr/bin/env python3
"""Runs one node of a remote fleet through a rolling deploy, and records where its time goes.

The node starts as version v1. It is restarted as v2 once the node at --predecessor-url is ready as
v2 and the rollout gate is open. The first node has no predecessor, and waits for SIGUSR1 instead.
For K restarts at once, form K such chains and pass --max-unavailable K.
A node that exits for another reason is started again. Needs Linux and CELLFLEET_ADMIN_TOKEN.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 1
SAMPLES_PER_SCRAPE = 10
POLL_INTERVAL_SECONDS = 0.05
STAGE_METRIC = "cellfleet_request_stage_duration_seconds"


def fetch_text(url: str) -> str:
    """Returns the body of a 200 response, or an empty string for any other outcome."""
    headers = {"Authorization": "Bearer " + os.environ["CELLFLEET_ADMIN_TOKEN"]}
    try:
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=5) as response:
            return str(response.read().decode())
    except OSError:
        return ""


def is_ready(admin_url: str, version: str) -> bool:
    report = json.loads(fetch_text(admin_url + "/v1/node") or "{}")
    return bool(report.get("state") == "ready" and report.get("appVersion") == version)


def wait_until(predicate: Callable[[], object], interval_seconds: float = POLL_INTERVAL_SECONDS) -> None:
    while not predicate():
        time.sleep(interval_seconds)


def read_fields(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_machine_counters() -> dict[str, float]:
    """Returns cumulative counters. The CPU figures are clock ticks of all cores."""
    user, nice, system, idle, io_wait, irq, soft_irq, steal = map(int, read_fields("/proc/stat")[0][1:9])
    interfaces = [fields for fields in read_fields("/proc/net/dev")[2:] if fields[0] != "lo:"]
    return {
        "user": user + nice,
        "kernel": system + irq + soft_irq,
        "disk_wait": io_wait,
        "steal": steal,
        "idle": idle,
        # A tunnel's bytes also pass the interface below it, so a sum would count them twice.
        "sent_bytes": max((int(fields[9]) for fields in interfaces), default=0),
    }


class Supervisor:
    """Owns the node's process, and the file of events and samples."""

    def __init__(self, command: list[str], admin_url: str, output_directory: Path) -> None:
        self.command = command
        self.admin_url = admin_url
        self.timeline_file = (output_directory / "timeline.jsonl").open("w", buffering=1)
        self.log_file = (output_directory / "node.log").open("w")
        self.process_id_path = output_directory / "node.pid"
        self.lock = threading.Lock()
        self.process = self.start_node("v1")

    def record_event(self, event: str, **fields: object) -> None:
        with self.lock:
            print(json.dumps({"time": time.time(), "event": event, **fields}), file=self.timeline_file)

    def start_node(self, version: str) -> subprocess.Popen[bytes]:
        command = [*self.command, "--app-version", version]
        process = subprocess.Popen(command, stdout=self.log_file, stderr=self.log_file)
        self.process_id_path.write_text(str(process.pid))
        return process

    def read_node_ticks(self) -> int:
        """Returns the CPU time of the running node and of all that have exited."""
        exited = sum(map(int, read_fields("/proc/self/stat")[0][15:17]))
        try:
            return exited + sum(map(int, read_fields(f"/proc/{self.process.pid}/stat")[0][13:15]))
        except OSError:
            return exited

    def record_stages(self) -> None:
        process_id = self.process.pid
        lines = fetch_text(self.admin_url + "/metrics").splitlines()
        samples = (line.removeprefix(STAGE_METRIC).rsplit(" ", 1) for line in lines if line.startswith(STAGE_METRIC))
        if values := {name: float(value) for name, value in samples if not name.startswith("_bucket")}:
            self.record_event("stages", process_id=process_id, values=values)

    def record_samples(self) -> None:
        while True:
            for _ in range(SAMPLES_PER_SCRAPE):
                self.record_event("sample", node=self.read_node_ticks(), **read_machine_counters())
                time.sleep(SAMPLE_INTERVAL_SECONDS)
            self.record_stages()

    def deploy_node(self, max_unavailable: int) -> None:
        self.record_event("turn")
        gate_url = f"{self.admin_url}/v1/fleet/rollout-gate?toVersion=v2&maxUnavailable={max_unavailable}"
        # Each check calls every node, and max_unavailable supervisors can be checking.
        wait_until(lambda: fetch_text(gate_url), POLL_INTERVAL_SECONDS * max_unavailable)
        self.record_stages()
        self.record_event("gate")
        self.process.terminate()
        wait_until(
            lambda: (
                json.loads(fetch_text(self.admin_url + "/v1/node") or "{}").get("state") not in ("ready", "draining")
            )
        )
        self.record_event("drain")
        self.process.wait()
        self.record_event("exit")
        self.process = self.start_node("v2")
        wait_until(lambda: fetch_text(self.admin_url + "/v1/node"))
        self.record_event("start")
        wait_until(lambda: is_ready(self.admin_url, "v2"))
        self.record_event("join")

    def restart_node_after_exits(self) -> None:
        while True:
            self.process.wait()
            time.sleep(1)
            self.process = self.start_node("v2")


def wait_for_predecessor(admin_url: str) -> None:
    wait_until(lambda: is_ready(admin_url, "v1"), 1)
    wait_until(lambda: not is_ready(admin_url, "v1"), 1)
    wait_until(lambda: is_ready(admin_url, "v2"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--admin-url", required=True, help="this node's admin API")
    parser.add_argument("--predecessor-url", help="the admin API of the node that is restarted before this one")
    parser.add_argument("--max-unavailable", type=int, default=1, help="the number of chains of predecessors")
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("command", nargs="+", help="the node's command, after --")
    arguments = parser.parse_args()

    deploy_requested = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: deploy_requested.set())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    supervisor = Supervisor(arguments.command, arguments.admin_url, arguments.output_dir)
    threading.Thread(target=supervisor.record_samples, daemon=True).start()
    try:
        if arguments.predecessor_url:
            wait_for_predecessor(arguments.predecessor_url)
        else:
            deploy_requested.wait()
        supervisor.deploy_node(arguments.max_unavailable)
        supervisor.restart_node_after_exits()
    finally:
        supervisor.process.kill()


if __name__ == "__main__":
    main()
