"""Deals the rounds of a run in which groups come and go, and keeps a probe on each group for as long as it stays."""

import contextlib
import itertools
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pymongo
from pymongo.errors import PyMongoError

from drills.cluster import Cluster
from drills.launcher import ClusterError

from .. import probes, schedule, schema
from ..checks.reshaping import AFTERMATH_S
from ..connections import Connections
from ..disks import Disks
from ..faults import CLUSTER, ROUTER, Kind
from ..record import Probe, Record
from . import changes, faults

# What each round in turn has beyond the usual faults. In a calm one, everything is gentle.
CALM, RESIZE, USUAL = "calm", "resize", "usual"
CYCLE = [CALM, RESIZE, USUAL, RESIZE, USUAL, USUAL]
DRAIN_UNDER_FAULTS_S = 45


class Course:
    def __init__(self, seed: int, cluster: Cluster, disks: Disks, connections: Connections, record: Record):
        self.seed, self.cluster, self.disks, self.connections, self.record = seed, cluster, disks, connections, record
        self.random = random.Random(f"{seed}/course")
        self.routers = {router.name: router.port for router in cluster.routers()}
        # Kept up to date in place, for the operators and the dealer.
        self.groups: list[str] = []
        self._probing: dict[str, threading.Event] = {}
        self._leaving: str | None = None
        self._leaving_since = 0.0
        self._threads = ThreadPoolExecutor(256)

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        try:
            self._survey()
            with changes.applied(self.record, self.seed, self.cluster.uri, self.groups):
                yield
        finally:
            for stop in self._probing.values():
                stop.set()
            self._threads.shutdown()

    def rounds(self, kinds: list[Kind]) -> Iterator[list[schedule.Blow]]:
        usual = schedule.rounds(self.seed, kinds, self.groups, list(self.routers))
        resizes = itertools.cycle([faults.ADD_GROUP, faults.DRAIN_GROUP])
        for sort in itertools.cycle(CYCLE):
            blows = self._calm(kinds) if sort == CALM else next(usual)
            if sort != USUAL and not self._leaving:
                resize = next(resizes)
                # A fault that kills every process could not tell which of a new group's have started.
                if resize is faults.ADD_GROUP and blows and blows[0][0].target == CLUSTER:
                    yield self._announced(blows)
                    blows = []
                leaving = self.random.choice(self._data_groups()) if resize is faults.DRAIN_GROUP else None
                blows.append((resize, leaving, None))
            yield self._announced(blows)

    def after_round(self, is_last: bool) -> None:
        """Destroys a group that has been drained. After the last round, or a few, it waits for that."""
        if group := self._leaving:
            waits = is_last or time.monotonic() > self._leaving_since + DRAIN_UNDER_FAULTS_S
            until = ("completed",) if waits else ("completed", "ongoing")
            if faults.ask_for_removal(self.cluster.uri, group, until) == "completed":
                if (took_s := time.monotonic() - self._leaving_since) > faults.FINISH_LIMIT_S:
                    self.record.incidents.append([time.monotonic(), f"{group} took {took_s:.0f} s to be drained"])
                members, self._leaving = self.cluster.members(group), None
                # A cursor that began before the last move still reads there.
                time.sleep(1)
                self.cluster.run("remove-group", group)
                for member in members:
                    self.disks.discard(member)
                self.record.removals.append([time.monotonic(), group])
        self._survey()

    def has_shrunk(self) -> bool:
        return bool(self.record.removals) and not self._leaving

    def _calm(self, kinds: list[Kind]) -> list[schedule.Blow]:
        gentle = [kind for kind in kinds if kind.gentle and kind.target != CLUSTER]
        groups, router = self.random.sample(self.groups, len(self.groups)), self.random.choice(list(self.routers))
        return [(kind, None, router) if kind.target == ROUTER else (kind, groups.pop(), None) for kind in gentle]

    def _announced(self, blows: list[schedule.Blow]) -> list[schedule.Blow]:
        if self.record.faults and all(kind.gentle for kind, _, _ in blows):
            time.sleep(AFTERMATH_S)
        for kind, group, _ in blows:
            if kind is faults.DRAIN_GROUP:
                # Its probe's collection will leave with the rest, at a time that no client can tell.
                self._probing.pop(group).set()
                self._leaving, self._leaving_since = group, time.monotonic()
        return blows

    def _survey(self) -> None:
        self.groups[:] = sorted({process.group for process in self.cluster.status() if process.group})
        for group in self._data_groups():
            if group not in self._probing and group != self._leaving:
                self._place_probe(group)
                self._probing[group] = stop = threading.Event()
                for router in self.routers:
                    self._threads.submit(self._probe, group, router, stop)

    def _place_probe(self, group: str) -> None:
        """An unsharded collection stays where it is put, until its group is drained."""
        driver, deadline = self.connections.any_router, time.monotonic() + faults.FINISH_LIMIT_S
        while True:
            try:
                with pymongo.timeout(15):
                    driver[_home(group)].probes.update_one(schema.by_shard_key(-1), {"$inc": {"n": 1}}, upsert=True)
                    driver.admin.command("moveCollection", f"{_home(group)}.probes", toShard=group)
                return
            except PyMongoError as error:
                if time.monotonic() > deadline:
                    raise ClusterError(f"could not move a collection to {group}: {error}") from error
                time.sleep(0.5)

    def _probe(self, group: str, router: str, stop: threading.Event) -> None:
        port = self.routers[router]
        result = Probe(group, router, acknowledged=[], span=[time.monotonic(), time.monotonic()])

        def running() -> bool:
            if not stop.is_set():
                result.span[1] = time.monotonic()
            return not stop.is_set()

        probes.probe(result, self.connections.by_port[port][_home(group)], port, running)
        self.record.probes.append(result)

    def _data_groups(self) -> list[str]:
        return [group for group in self.groups if group != "catalog"]


def _home(group: str) -> str:
    return f"{schema.DATABASE}_{group}"
