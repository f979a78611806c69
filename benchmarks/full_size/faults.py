"""Faults that are timed from the start of a run's arrivals, which only the job's own notices show."""

import contextlib
import os
import re
import signal
import time
from pathlib import Path

from benchmarks.full_size import counters, machine

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
POLL_S = 0.2
PATIENCE_S = 600
# Every member looks this long before the fault, or one that looked late might find that it had just been elected.
LOOK_AHEAD_S = 1


def sleep_until(due: float) -> None:
    time.sleep(max(0, due - time.time()))


def start_of(uri: str, run: str) -> float:
    """Waits until every generator has posted that it is ready (benchmarks/stock-driver/team.go), and returns the time."""
    import pymongo

    deadline = time.monotonic() + PATIENCE_S
    with pymongo.MongoClient[dict](uri) as client:
        while time.monotonic() < deadline:
            with contextlib.suppress(pymongo.errors.PyMongoError):
                notices = list(client[run].generators.find())
                plans = (re.search(r"(\d+) generators", notice["text"]) for notice in notices if notice["step"] == "planned")
                if (plan := next(plans, None)) and sum(notice["step"] == "ready" for notice in notices) == int(plan[1]):
                    return time.time()
            time.sleep(POLL_S)
    raise SystemExit(f"{run} did not begin within {PATIENCE_S} s")


def strike(kind: str, group: str, seconds: float, uri: str, run: str, after: float, logs: Path, records: Path) -> None:
    """A killed process stays down until fleet.py's `up` is run again."""
    members = {pid: name for pid, name in counters.fleet_processes(logs).items() if name.rpartition("-")[0] == group}
    if not members:
        return
    due = start_of(uri, run) + after
    sleep_until(due - LOOK_AHEAD_S)
    _, gauges = counters.metrics(members)
    sleep_until(due)
    for pid in (pid for pid, name in members.items() if gauges.get(f"metric/{name}/primary")):
        began = time.time()
        os.kill(pid, SIGNALS[kind])
        try:
            machine.note_event(records, f"fault/{kind} {members[pid]}", began, began + seconds)
            time.sleep(seconds)
        finally:
            if kind == "pause":
                os.kill(pid, signal.SIGCONT)
