"""A cluster of processes on this machine, driven only through `waybill cluster` and signals.

The tests (tests/harness.py), the scripts of bugs (tests/bugs/support/_cluster.py) and the drills (drills/cluster.py) all build
on this. Each adds only its own settings, how long it waits, and what it checks at the end.
"""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parent.parent
WAYBILL = Path(os.environ.get("WAYBILL") or REPOSITORY / "target/release/waybill").resolve()
ROUTERS = 2

T = TypeVar("T")
# One process, as `waybill cluster status --json` gives it.
Entry = dict[str, Any]


class ClusterError(Exception):
    """A command failed, or the cluster did not reach the state that was waited for."""


class Launcher:
    """`waybill cluster`, for the cluster in one directory."""

    command_timeout_s: float | None = 180

    def __init__(self, binary: str | Path, directory: Path):
        self.binary = str(binary)
        self.directory = directory

    def run(self, verb: str, *arguments: object, environment: Mapping[str, str] | None = None) -> str:
        """Runs `waybill cluster VERB` to its end, and returns what it printed."""
        argv = [self.binary, "cluster", verb, "--dir", self.directory, *arguments]
        return run(*argv, timeout_s=self.command_timeout_s, env={**os.environ, **(environment or {})})

    def launch(self, port: int, groups: int, settings: Mapping[str, object], routers: int = ROUTERS) -> None:
        """Starts whatever is not running, and returns once every group has a primary."""
        flags = [f"--set={key}={str(value).lower() if isinstance(value, bool) else value}" for key, value in settings.items()]
        self.run("up", "--detach", "--groups", groups, "--routers", routers, "--port", port, *flags)

    def down(self) -> None:
        self.run("down")

    def report(self) -> dict[str, Any]:
        return json.loads(self.run("status", "--json"))

    def processes(self, **fields: object) -> list[Entry]:
        """Those that have these values, such as `group="g0"`."""
        return [entry for entry in self.report()["processes"] if all(entry.get(key) == value for key, value in fields.items())]

    def find_primary(self, group: str) -> Entry | None:
        """One that was cut off may still claim the title, so the highest term wins."""
        return max(self.processes(group=group, state="primary"), key=lambda entry: entry["term"], default=None)

    def log_files(self) -> list[Path]:
        return sorted(self.directory.glob("*.log")) + sorted(self.directory.glob("logs/*"))


@contextlib.contextmanager
def free_ports() -> Iterator[int]:
    """The first of some free, consecutive ports, beneath those that the kernel hands out by itself.

    They are reserved under a name, so that tests running side by side do not pick the same ones.
    """
    low, high = map(int, os.environ.get("WAYBILL_TEST_PORTS", "20000-26999").split("-"))
    for port in random.sample(range(low, high, ROUTERS), (high - low) // ROUTERS):
        with socket.socket(socket.AF_UNIX) as reservation:
            try:
                reservation.bind(f"\0waybill-test-{port}")
                for router in range(ROUTERS):
                    socket.create_server(("127.0.0.1", port + router)).close()
            except OSError:
                continue
            yield port
            return
    raise RuntimeError(f"no free ports between {low} and {high}")


def send(pids: Iterable[int], what: signal.Signals, missing_ok: bool = False) -> None:
    for pid in pids:
        try:
            os.kill(pid, what)
        except ProcessLookupError:
            if not missing_ok:
                raise


def has_stopped(pid: int) -> bool:
    """A thread that waits for a disk stops before it does anything else, and so counts. So does a process that has gone."""
    threads = Path(f"/proc/{pid}/task")
    try:
        return not any(stat.read_text().rpartition(") ")[2].startswith(("R", "S")) for stat in threads.glob("*/stat"))
    except OSError:
        return not threads.exists()


@contextlib.contextmanager
def paused(pids: Sequence[int], missing_ok: bool = False) -> Iterator[None]:
    try:
        send(pids, signal.SIGSTOP, missing_ok)
        # The signal is sent at once, but on a busy machine other threads go on serving until one of them has taken it.
        wait_for(lambda: all(map(has_stopped, pids)), f"{pids} to stop", 30, every_s=0.001)
        yield
    finally:
        send(pids, signal.SIGCONT, missing_ok)


def poll(condition: Callable[[], T], timeout_s: float, every_s: float = 0.1) -> T:
    """The first true value of `condition`, or its last false one once the time is up."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(every_s)
    return value


def wait_for(condition: Callable[[], T], what: str, timeout_s: float, every_s: float = 0.1) -> T:
    """Returns the first true value of `condition`."""
    if not (value := poll(condition, timeout_s, every_s)):
        raise ClusterError(f"waited {timeout_s:g} s for {what}")
    return value


def run(*argv: object, input: str = "", timeout_s: float | None = 180, **options: Any) -> str:
    """Runs a command to its end and returns what it printed."""
    words = [str(word) for word in argv]
    try:
        result = subprocess.run(words, input=input, capture_output=True, text=True, timeout=timeout_s, **options)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise ClusterError(f"{' '.join(words)}: {error}") from error
    if result.returncode != 0:
        raise ClusterError(f"{' '.join(words)}: {result.stderr.strip() or result.stdout.strip()}")
    return result.stdout
