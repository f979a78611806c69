"""What a fault is given to work with: its targets, its share of the seed, and a record of what it does."""

import contextlib
import glob
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass

from drills.cluster import Cluster, Process, unhealthy
from drills.launcher import wait_for

from .disks import Disks
from .record import Fault, Record

RECOVERY_LIMIT_S = 60
LIBFAKETIME = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)


@dataclass
class Scene:
    cluster: Cluster
    disks: Disks
    record: Record
    fault: Fault
    random: random.Random
    group: str | None = None
    router_name: str | None = None

    # Choosing victims.

    def primary(self) -> Process:
        return self.cluster.primary(self.group)

    def backup(self) -> Process:
        return self.random.choice(self.peers(self.primary()))

    def member(self) -> Process:
        return self.primary() if self.random.random() < 0.6 else self.backup()

    def router(self) -> Process:
        return self.cluster.process(self.router_name)

    def peers(self, member: Process) -> list[Process]:
        return [other for other in self.cluster.members(member.group) if other.name != member.name]

    def everyone_but(self, process: Process) -> list[Process]:
        return [other for other in self.cluster.status() if other.name != process.name]

    # Acting.

    def kill(self, *processes: Process) -> None:
        self._strike("kill -9", processes)
        self.cluster.kill(*processes)

    def terminate(self, *processes: Process) -> None:
        self._strike("SIGTERM", processes)
        self.cluster.terminate(*processes)

    def paused(self, *processes: Process):
        self._strike("pause", processes)
        return self.cluster.paused(*processes)

    def cut(self, these: list[Process], those: list[Process], **how):
        self.note(f"cut {_names(these)} from {_names(those)} {how or ''}")
        self.blow()
        return self.cluster.firewall.cut(these, those, **how)

    def start(self, *processes: Process, environment: dict | None = None) -> None:
        self.note(f"start {_names(processes)}")
        for process in processes:
            self.cluster.start(process, environment)

    def hold(self) -> None:
        """Leaves a fault in place: for less than an election, for a few, or past the promised ten seconds."""
        self.sleep(*self.random.choice([(0, 1.5), (2, 5), (2, 5), (11, 12)]))

    def outlast_the_promise(self) -> None:
        """Leaves a fault in place past the promised ten seconds, so that its end cannot be what meets them."""
        self.sleep(11, 12)

    def sleep(self, least_s: float, most_s: float) -> None:
        time.sleep(self.random.uniform(least_s, most_s))

    def wait_for_group(self) -> None:
        wait_for(lambda: not unhealthy(self.cluster.members(self.group)), f"{self.group} to recover", RECOVERY_LIMIT_S)

    # Recording.

    def note(self, what: str) -> None:
        self.fault.notes.append([time.monotonic(), what])

    def blow(self) -> None:
        """The group may have to elect a primary now, so its ten seconds start again."""
        if self.group:
            self.fault.excuses.append([self.group, time.monotonic(), time.monotonic()])

    @contextlib.contextmanager
    def excused(self) -> Iterator[None]:
        """Nothing promises that the group serves during this block. Its ten seconds start at the end."""
        start = time.monotonic()
        try:
            yield
        finally:
            self.fault.excuses.append([self.group, start, time.monotonic()])

    def _strike(self, how: str, processes: tuple[Process, ...]) -> None:
        self.note(f"{how} {_names(processes)}")
        for process in processes:
            if not process.is_running():
                self.record.incidents.append([time.monotonic(), f"{process.name} exited unasked"])
        if any(process.state == "primary" for process in processes):
            self.blow()


def _names(processes) -> str:
    return ", ".join(process.name + "*" * (process.state == "primary") for process in processes)
