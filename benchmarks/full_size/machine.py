"""The steps that run on each machine. Each leaves its record in that machine's own folder."""

import collections
import contextlib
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
from collections.abc import Callable, Iterator
from pathlib import Path

from benchmarks.full_size import counters, probes

SAMPLE_S = 2
GRADE_S = 10
# About what a machine sends at the peak, in packets a second and the bytes of each.
GRADE_PACKETS = (15000, 100)
SYNCS = 200
# The packets that each machine sends in a second, and their bytes. The last has as many bytes a second as the peak.
CONTROL_STEPS = ((0, 0), (12000, 100), (25000, 100), (50000, 100), (500, 40000))
CONTROL_STEP_S = 2 * SAMPLE_S


def grade(host: str, hosts: list[str], port: int, data: Path, records: Path) -> None:
    """Measures this machine's cores and disk, and then its round trips and stolen time while every machine sends packets.

    A crowded host shows itself under packets, and not while every core spins.
    """
    times_ms: list[float] = []
    _start(lambda: probes.answer_round_trips(socket.gethostbyname(host), port))
    cores, sync_ms = len(os.sched_getaffinity(0)), _sync_ms(data)
    speed, before = _loops_per_s(1), counters.processor_times()
    _start(lambda: probes.time_round_trips([other for other in hosts if other != host], port, lambda _, us: times_ms.append(us / 1000)))
    with _datagrams(host, hosts, port) as send:
        send(*GRADE_PACKETS, time.time(), GRADE_S)
    spent = {state: time - before[state] for state, time in counters.processor_times().items()}
    figures = {"host": host, "cores": cores, "speed": round(speed), "stolen": round(spent["cpu/steal"] / sum(spent.values()), 3)}
    figures |= {"sync_ms": round(sync_ms, 3), "round_trip_ms": round(statistics.median(times_ms), 2)}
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
    note_event(records, name, began, time.time())
    return status


def note_event(records: Path, name: str, began: float, ended: float) -> None:
    with open(records / "events.jsonl", "a") as file:
        print(json.dumps({"name": name, "began": began, "ended": ended}), file=file)


def control(host: str, hosts: list[str], port: int, records: Path) -> None:
    """Sends the other machines plain datagrams, small and then large. The clock says which step is due."""
    with _datagrams(host, hosts, port) as send:
        first = int(time.time() // CONTROL_STEP_S) + 1
        time.sleep(max(0, first * CONTROL_STEP_S - time.time()))
        # With a step to spare, machines that began a little apart still all make each step together once.
        for slot in range(first, first + len(CONTROL_STEPS) + 1):
            (rate, size), began = CONTROL_STEPS[slot % len(CONTROL_STEPS)], slot * CONTROL_STEP_S
            send(rate, size, began, CONTROL_STEP_S)
            note_event(records, f"control/{rate}/{size}", began, began + CONTROL_STEP_S)


@contextlib.contextmanager
def _datagrams(host: str, hosts: list[str], port: int) -> Iterator[Callable[[int, int, float, float], None]]:
    """Gives a function that sends the other machines datagrams, which no one reads."""
    others = [(socket.gethostbyname(other), port) for other in hosts if other != host]
    targets = itertools.cycle(random.choices(others, k=10_000))

    def send(rate: int, size: int, began: float, seconds: float) -> None:
        payload, sent = os.urandom(size), 0
        while (elapsed := time.time() - began) < seconds:
            if sent < elapsed * rate:
                sender.sendto(payload, next(targets))
                sent += 1
            else:
                time.sleep(0.0002 if rate else 0.01)

    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.bind((socket.gethostbyname(host), port))
        yield send
