"""A drill's cluster on one machine, with a firewall between its processes.

    with Cluster(port=27100, groups=5) as cluster:
        primary = cluster.primary("g0")
        with cluster.firewall.cut([primary], cluster.backups("g0")):
            ...
        cluster.kill(primary)
        cluster.start(primary)
        cluster.wait_until_healthy()

Leaving the block, by an error, Ctrl-C or SIGTERM too, removes the firewall's table, stops every process and deletes
the data.
"""

import abc
import contextlib
import dataclasses
import itertools
import os
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from drills.launcher import ROUTERS, WAYBILL, ClusterError, Entry, Launcher, paused, run, send, wait_for


class Watched(abc.ABC):
    """What can be told of any cluster from its processes' status."""

    @abc.abstractmethod
    def status(self) -> list["Process"]: ...

    def process(self, name: str) -> "Process":
        return next(process for process in self.status() if process.name == name)

    def routers(self) -> list["Process"]:
        return [process for process in self.status() if process.kind == "router"]

    def members(self, group: str) -> list["Process"]:
        return [process for process in self.status() if process.group == group]

    def backups(self, group: str) -> list["Process"]:
        return [member for member in self.members(group) if member.state == "backup"]

    def primary(self, group: str, timeout_s: float = 30) -> "Process":
        """Waits for a primary. One that was cut off may still claim the title, so the highest term wins."""
        claimants = wait_for(
            lambda: [member for member in self.members(group) if member.state == "primary"],
            f"a primary of {group}",
            timeout_s,
        )
        return max(claimants, key=lambda member: member.term or 0)

    def wait_until_healthy(self, timeout_s: float = 60) -> None:
        wait_for(lambda: not unhealthy(self.status()), "every process to be up and caught up", timeout_s)


class Cluster(Launcher, Watched):
    """`settings` are passed as `--set KEY=VALUE`. The binary is `$WAYBILL`, or else the release build."""

    def __init__(self, port: int, groups: int = 3, routers: int = ROUTERS, settings: dict | None = None):
        self.port = port
        self.uri = ""
        self.firewall = Firewall(f"waybill_drill_{port}")
        # A drill may keep files of its own in `scratch`; they are deleted with the cluster's data.
        self.scratch = Path(tempfile.mkdtemp(prefix=f"waybill-drill-{port}-"))
        super().__init__(WAYBILL, self.scratch / "cluster")
        self._groups, self._routers, self._settings = groups, routers, dict(settings or {})

    def __enter__(self) -> "Cluster":
        if threading.current_thread() is threading.main_thread():
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
        try:
            self.up()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.firewall.clear()
        with contextlib.suppress(ClusterError):  # There is no status if the first start failed.
            self.kill(*self.status())
            self.down()
        shutil.rmtree(self.scratch, ignore_errors=True)

    def up(self) -> None:
        self.launch(self.port, self._groups, self._settings, self._routers)
        self.uri = self.report()["uri"]

    def start(self, process: "Process", environment: dict | None = None) -> None:
        self.run("start", process.name, environment=environment)

    def status(self) -> list["Process"]:
        return [Process.parse(entry) for entry in self.processes()]

    def store_bytes(self, member: "Process") -> int:
        assert member.data_dir, f"{member.name} has no store"
        return sum(file.stat().st_size for kind in ("*.sst", "*.blob") for file in Path(member.data_dir).rglob(kind))

    # A `Process` is a snapshot: after a restart, ask for it again before sending it a signal.

    def kill(self, *processes: "Process") -> float:
        """SIGKILL to all at once. Returns when they are gone, with the monotonic time of the blow."""
        struck = time.monotonic()
        self._end(processes, signal.SIGKILL)
        return struck

    def terminate(self, *processes: "Process") -> None:
        """SIGTERM to all at once. Returns when they are gone."""
        self._end(processes, signal.SIGTERM)

    def paused(self, *processes: "Process") -> contextlib.AbstractContextManager[None]:
        return paused(_pids(processes), missing_ok=True)

    def save_logs(self, destination: Path) -> None:
        destination.mkdir(parents=True, exist_ok=True)
        for log in self.log_files():
            shutil.copy(log, destination)

    def _end(self, processes: Iterable["Process"], how: signal.Signals) -> None:
        send(_pids(processes), how, missing_ok=True)
        for process in processes:
            wait_for(process.has_exited, f"{process.name} to exit on {how.name}", 30, every_s=0.01)


@dataclasses.dataclass(frozen=True)
class Process:
    """One entry of `waybill cluster status --json`."""

    name: str
    kind: str
    state: str
    ip: str
    pid: int | None = None
    group: str | None = None
    # Where clients reach a router that is not on this machine.
    host: str | None = None
    port: int | None = None
    http: str | None = None
    data_dir: str | None = None
    mark_file: str | None = None
    term: int | None = None
    prepared: int | None = None
    rolled_back_ops: int | None = None
    resyncs: int | None = None
    waiting_for: str | None = None

    @classmethod
    def parse(cls, entry: Entry) -> "Process":
        known: Entry = {field.name: entry.get(field.name) for field in dataclasses.fields(cls)}
        return cls(**known)

    def is_running(self) -> bool:
        """A process that nobody has reaped counts as gone once its last thread, and so its files, are."""
        try:
            threads = os.listdir(f"/proc/{self.pid}/task")
            state = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()[0]
        except OSError:
            return False
        return state != "Z" or len(threads) > 1

    def has_exited(self) -> bool:
        return not self.is_running()


class Firewall:
    """Drops packets between a cluster's own loopback addresses, in an nftables table of its own.

    Packets are dropped on arrival, so that the sender sees silence rather than an error. Clients and `status` dial
    from 127.0.0.1 and are never cut off.
    """

    def __init__(self, table: str):
        self.table = table
        self._chain_numbers = itertools.count()

    def why_unavailable(self) -> str | None:
        try:
            run("nft", "--check", f"add table inet {self.table}")
        except ClusterError as error:
            return f"nftables is missing, or needs root: {error}"
        return None

    def cut(
        self, these: Iterable[Process], those: Iterable[Process], one_way: bool = False, loss_percent: int = 100
    ) -> contextlib.AbstractContextManager[None]:
        """For the length of a `with` block, drops what `these` send to `those`, and the reverse unless `one_way`."""
        verdict = "drop" if loss_percent == 100 else f"numgen random mod 100 < {loss_percent} drop"
        return self.rules("inet", "input", [f"{match} {verdict}" for match in between(these, those, one_way)])

    @contextlib.contextmanager
    def rules(self, family: str, hook: str, rules: list[str]) -> Iterator[None]:
        """Holds `rules` in a chain of their own, so that overlapping faults end independently."""
        chain = f"{family} {self.table} fault{next(self._chain_numbers)}"
        script = [f"add table {family} {self.table}", f"add chain {chain} {{ type filter hook {hook} priority 0; }}"]
        run("nft", "-f", "-", input="\n".join(script + [f"add rule {chain} {rule}" for rule in rules]))
        try:
            yield
        finally:
            run("nft", "-f", "-", input=f"flush chain {chain}\ndelete chain {chain}")

    def clear(self) -> None:
        for family in ("inet", "netdev"):
            with contextlib.suppress(ClusterError):
                run("nft", "delete", "table", family, self.table)


def between(these: Iterable[Process], those: Iterable[Process], one_way: bool = False) -> list[str]:
    """The nftables matches for traffic between two sets of processes."""
    sides = [", ".join(process.ip for process in side) for side in (these, those)]
    directions = [sides] if one_way else [sides, sides[::-1]]
    return [f"ip saddr {{ {senders} }} ip daddr {{ {receivers} }}" for senders, receivers in directions]


def unhealthy(processes: list[Process]) -> list[Process]:
    """Those that are down or catching up, and the members of any group that lacks exactly one primary."""
    led = [process.group for process in processes if process.state == "primary"]
    return [
        process
        for process in processes
        if process.state not in ("primary", "backup", "up") or (process.group and led.count(process.group) != 1)
    ]


def _pids(processes: Iterable[Process]) -> list[int]:
    return [process.pid for process in processes if process.pid]
