"""The steps that run on each machine. Each leaves its record in that machine's own folder."""

import collections
import concurrent.futures
import gzip
import itertools
import json
import os
import random
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from benchmarks.full_size import counters, probes

SAMPLE_S = 2
GRADE_S = 5
SYNCS = 200
# The packets that each machine sends in a second, and their bytes. The last three have the same bytes a second.
CONTROL_STEPS = ((0, 0), (6000, 100), (12000, 100), (25000, 100), (50000, 100), (500, 40000), (6000, 3333), (25000, 800))
CONTROL_STEP_S = 2 * SAMPLE_S


def grade(host: str, data: Path, records: Path) -> None:
    """Measures how fast this machine's cores and its disk are, and how much time its host steals while every core works."""
    cores, before = len(os.sched_getaffinity(0)), counters.processor_times()
    with concurrent.futures.ProcessPoolExecutor(cores) as pool:
        speed = statistics.mean(pool.map(_loops_per_s, [GRADE_S] * cores))
    spent = {state: time - before[state] for state, time in counters.processor_times().items()}
    stolen = spent["cpu/steal"] / sum(spent.values())
    figures = {"host": host, "cores": cores, "speed": round(speed), "stolen": round(stolen, 3), "sync_ms": round(_sync_ms(data), 3)}
    (records / "machine.json").write_text(json.dumps(figures))
    print(*figures.values())


def _loops_per_s(seconds: float) -> float:
    loops, end = 0, time.monotonic() + seconds
    while time.monotonic() < end:
        sorted(str(number * 7919 % 1000) for number in range(1000))
        loops += 1
    return loops / seconds


def _sync_ms(data: Path) -> float:
    """The median time to overwrite a block and sync it, as the log does."""
    data.mkdir(parents=True, exist_ok=True)
    times_ms = []
    with tempfile.TemporaryFile(dir=data, buffering=0) as file:
        file.write(bytes(4096 * SYNCS))
        os.fsync(file.fileno())
        for block in range(SYNCS):
            began = time.perf_counter()
            os.pwrite(file.fileno(), b"w" * 4096, 4096 * block)
            os.fdatasync(file.fileno())
            times_ms.append((time.perf_counter() - began) * 1000)
    return statistics.median(times_ms)


def watch(host: str, hosts: list[str], port: int, uri: str | None, logs: Path, records: Path) -> None:
    """Writes, for ever, what each counter gained in each interval. All machines' intervals begin together, by their clocks."""
    times_us: collections.deque[tuple[str, int]] = collections.deque()

    def note(name: str, time_us: int) -> None:
        times_us.append((name, time_us))

    _start(lambda: probes.answer_round_trips(socket.gethostbyname(host), port))
    _start(lambda: probes.time_round_trips([other for other in hosts if other != host], port, note))
    if uri:
        _start(lambda: probes.time_requests(uri, host, note))

    last: counters.Counts = {}
    began = 0.0
    while True:
        time.sleep(SAMPLE_S - time.time() % SAMPLE_S)
        ended, processes = time.time(), counters.fleet_processes(logs)
        counts = counters.processor_times() | counters.network_counts() | counters.disk_counts()
        counts |= counters.thread_times(processes | {os.getpid(): "sample"})
        served, gauges = counters.metrics(processes)
        counts |= served
        # A process that has restarted counts from 0 again, which loses that one interval.
        gains = {name: gain for name, count in counts.items() if (gain := round(count) - round(last.get(name, 0))) > 0}
        timed = [times_us.popleft() for _ in range(len(times_us))]
        if began:
            line = json.dumps({"began": began, "ended": ended, "gains": gains, "gauges": gauges, "times_us": timed}, separators=(",", ":"))
            # A file for each minute lets old ones be fetched and deleted.
            with gzip.open(records / f"samples-{int(ended // 60)}.jsonl.gz", "at") as file:
                print(line, file=file)
        last, began = last | counts, ended


def _start(work: Callable[[], None]) -> None:
    threading.Thread(target=work, daemon=True).start()


def timed(name: str, command: list[str], records: Path) -> int:
    began = time.time()
    status = subprocess.run(command).returncode
    _note_event(records, name, began, time.time())
    return status


def _note_event(records: Path, name: str, began: float, ended: float) -> None:
    with open(records / "events.jsonl", "a") as file:
        print(json.dumps({"name": name, "began": began, "ended": ended}), file=file)


def control(host: str, hosts: list[str], port: int, records: Path) -> None:
    """Sends the other machines plain datagrams, small and then large, which no one reads. The clock says which step is due."""
    others = [(socket.gethostbyname(other), port) for other in hosts if other != host]
    targets = itertools.cycle(random.choices(others, k=10_000))
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.bind((socket.gethostbyname(host), port))
        first = int(time.time() // CONTROL_STEP_S) + 1
        time.sleep(max(0, first * CONTROL_STEP_S - time.time()))
        # With a step to spare, machines that began a little apart still all make each step together once.
        for slot in range(first, first + len(CONTROL_STEPS) + 1):
            (rate, size), began, sent = CONTROL_STEPS[slot % len(CONTROL_STEPS)], slot * CONTROL_STEP_S, 0
            payload = os.urandom(size)
            while (elapsed := time.time() - began) < CONTROL_STEP_S:
                if sent < elapsed * rate:
                    sender.sendto(payload, next(targets))
                    sent += 1
                else:
                    time.sleep(0.0002 if rate else 0.01)
            _note_event(records, f"control/{rate}/{size}", began, began + CONTROL_STEP_S)
