"""Reading the machines' folders, once they have been gathered in one place."""

import collections
import contextlib
import functools
import gzip
import json
import statistics
import subprocess
import tempfile
import zlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# A sample may reach this far beyond a window, since a busy machine takes it late.
SLACK_S = 0.25


def quantile(values: Iterable[float], share: float) -> float:
    """It is not a number if there are no values."""
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)] if ordered else float("nan")


def mean(values: Iterable[float]) -> float:
    return statistics.fmean(list(values) or [float("nan")])


@dataclass(frozen=True)
class Machine:
    folder: Path
    host: str
    cores: int
    speed: float
    stolen: float
    sync_ms: float
    round_trip_ms: float

    @functools.cached_property
    def samples(self) -> list[Json]:
        return [json.loads(line) for file in sorted(self.folder.glob("samples-*.jsonl.gz")) for line in _whole_lines(file)]

    @functools.cached_property
    def events(self) -> list[Json]:
        file = self.folder / "events.jsonl"
        return [json.loads(line) for line in file.read_text().splitlines()] if file.exists() else []


def _whole_lines(file: Path) -> Iterator[str]:
    """The newest file may have been copied while it was being written."""
    with contextlib.suppress(EOFError, zlib.error, gzip.BadGzipFile), gzip.open(file, "rt") as lines:
        yield from (line for line in lines if line.endswith("\n"))


def read_machines(results: Path) -> list[Machine]:
    """Those that were graded and then left out have no samples."""
    graded = [Machine(file.parent, **json.loads(file.read_text())) for file in sorted(results.glob("*/machine.json"))]
    return [machine for machine in graded if machine.samples]


@dataclass(frozen=True)
class Thread:
    """Its times are in cores."""

    process: str
    role: str
    name: str
    running: float
    system: float
    waiting: float


class Usage:
    """What one machine did between two times."""

    def __init__(self, machine: Machine, began: float, ended: float) -> None:
        samples = [sample for sample in machine.samples if began - SLACK_S <= sample["began"] and sample["ended"] <= ended + SLACK_S]
        self.machine, self.seconds = machine, sum(sample["ended"] - sample["began"] for sample in samples)
        # Every counter's gain in a second, every gauge's mean, and every probe's times in ms.
        self.rates: dict[str, float] = collections.defaultdict(float)
        self.times_ms: dict[str, list[float]] = collections.defaultdict(list)
        levels = collections.defaultdict(list)
        for sample in samples:
            for name, gain in sample["gains"].items():
                self.rates[name] += gain / self.seconds
            for name, level in sample["gauges"].items():
                levels[name].append(level)
            for name, time_us in sample["times_us"]:
                self.times_ms[name].append(time_us / 1000)
        # A line at the gate is listed only while someone is in it.
        self.gauges = {name: sum(seen) / len(samples) if "/gate_waiting/" in name else mean(seen) for name, seen in levels.items()}
        self.is_router = any(name.startswith("thread/router/") for name in self.rates)

    def rate(self, name: str) -> float:
        return self.rates.get(name, 0)

    def metric(self, name: str, process: str | None = None, label: str | None = None) -> float:
        """A counter's rate or a gauge's mean, summed over all processes and labels unless one is given."""
        return sum(value for owner, labels, value in self._metrics[name] if process in (None, owner) and label in (None, *labels))

    @functools.cached_property
    def _metrics(self) -> dict[str, list[tuple[str, list[str], float]]]:
        found = collections.defaultdict(list)
        for key, value in (self.rates | self.gauges).items():
            if key.startswith("metric/"):
                _, process, name, *labels = key.split("/")
                found[name].append((process, labels, value))
        return found

    def cpu(self, *states: str) -> float:
        """The share of the machine's cores."""
        return sum(self.rate(f"cpu/{state}") for state in states) / 1000 / self.machine.cores

    @functools.cached_property
    def threads(self) -> list[Thread]:
        found = []
        for key in filter(lambda key: key.startswith("thread/") and key.endswith("/running"), list(self.rates)):
            _, process, name, *_ = key.split("/")
            times = (self.rate(key.removesuffix("running") + kind) / 1000 for kind in ("running", "system", "waiting"))
            found.append(Thread(process, self._role_of(process), name, *times))
        return found

    def _role_of(self, process: str) -> str:
        primary = self.gauges.get(f"metric/{process}/primary")
        if primary is None:
            return process
        return "catalog" if process.startswith("catalog") else "primary" if primary > 0.5 else "secondary"


@dataclass(frozen=True)
class Run:
    name: str
    whole: Json
    # Each generator's own report, by its host.
    parts: dict[str, Json]


def read_runs(machines: list[Machine], job: Path) -> list[Run]:
    """In the order in which they ran. The job's own program adds up its reports."""
    runs = []
    for name in {file.name.removesuffix(".json.gz") for machine in machines for file in machine.folder.glob("*.json.gz")}:
        files = {machine.host: machine.folder / f"{name}.json.gz" for machine in machines}
        texts = {host: gzip.decompress(file.read_bytes()) for host, file in files.items() if file.exists()}
        with tempfile.TemporaryDirectory() as folder:
            for host, text in texts.items():
                Path(folder, host).write_bytes(text)
            # It exits 1 after a wrong answer, which the table must show.
            merged = subprocess.run([job, "merge", *Path(folder).iterdir()], capture_output=True, text=True)
        if not merged.stdout:
            raise SystemExit(f"the reports of {name} cannot be added up: {merged.stderr}")
        runs.append(Run(name, json.loads(merged.stdout), {host: json.loads(text) for host, text in texts.items()}))
    return sorted(runs, key=lambda run: run.whole["started_unix_ms"])
