"""Faults that are timed from the start of a run's arrivals, which only the job's own notices show."""

import contextlib
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.full_size import counters, machine

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
POLL_S = 0.2
PATIENCE_S = 600
# Every member looks this long before the fault, or one that looked late might find that it had just been elected.
LOOK_AHEAD_S = 1
WRITE_EVERY_S = 0.1
# A write that takes less is not recorded.
GAP_S_MIN = 0.25
KEYS_TO_LOCATE = 1000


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


def time_gaps(uri: str, run: str, seconds: float, records: Path) -> None:
    """Writes to each group ten times a second, and records the slow writes. It uses the collection that `watch` has made."""
    import pymongo

    with pymongo.MongoClient[dict](uri, w="majority") as client:
        keys = [{"_id": f"gap/{number}"} for number in range(KEYS_TO_LOCATE)]
        key_of = dict(zip(client.probes.command("locate", "probes", keys=keys)["groups"], keys, strict=True))
        end = start_of(uri, run) + seconds

        def write_to(group: str) -> None:
            while (began := time.time()) < end:
                client.probes.probes.update_one(key_of[group], {"$inc": {"writes": 1}}, upsert=True)
                if time.time() - began >= GAP_S_MIN:
                    machine.note_event(records, f"gap/{group}", began, time.time())
                time.sleep(WRITE_EVERY_S)

        with ThreadPoolExecutor(len(key_of)) as pool:
            list(pool.map(write_to, key_of))
