"""Deals faults from the seed, in rounds: a few at once on different targets, then a wait for full health.

The seed fixes which faults strike where and for how long. The processes are real, so it does not fix what they do.
"""

import random
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from drills.cluster import Cluster, unhealthy
from drills.launcher import ClusterError, wait_for

from .disks import Disks
from .faults import CLUSTER, GROUP, GROUP_AND_ROUTER, ROUTER, Kind
from .record import Fault, Record
from .scene import RECOVERY_LIMIT_S, Scene

# A fault, with the group and the router that it strikes.
Blow = tuple[Kind, str | None, str | None]


def rounds(seed: int, kinds: list[Kind], groups: list[str], routers: list[str]) -> Iterator[list[Blow]]:
    """Every kind is dealt before any is dealt again. One group and all routers but one sit out each round."""
    draw = random.Random(f"{seed}/rounds")
    deck: list[Kind] = []
    while True:
        data_groups = [group for group in groups if group != "catalog"]
        deck = deck or draw.sample(kinds, len(kinds))
        if deck[0].target == CLUSTER:
            yield [(deck.pop(0), None, None)]
            continue
        free_groups = draw.sample(data_groups, max(1, len(data_groups) - 1))
        free_routers = draw.sample(routers, min(1, len(routers)))
        blows = []
        for kind in list(deck):
            on_group, on_router = kind.target in (GROUP, GROUP_AND_ROUTER), kind.target in (ROUTER, GROUP_AND_ROUTER)
            if kind.target != CLUSTER and (free_groups or not on_group) and (free_routers or not on_router):
                deck.remove(kind)
                blows.append((kind, free_groups.pop() if on_group else None, free_routers.pop() if on_router else None))
        # The catalog's faults are extra, so that each kind is sure to reach a group that holds data.
        on_groups = [kind for kind in kinds if kind.target == GROUP]
        if "catalog" in groups and on_groups and draw.random() < 0.4:
            blows.append((draw.choice(on_groups), "catalog", None))
        yield blows


def play(blows: list[Blow], seed: str, cluster: Cluster, disks: Disks, record: Record) -> None:
    """Plays one round, and returns when the cluster is healthy again."""
    processes = cluster.status()
    everything = sorted({process.group or process.name for process in processes})
    routers = [process.name for process in processes if not process.group]
    scenes = []
    for kind, group, router in blows:
        scopes = everything if kind.target == CLUSTER else [scope for scope in (group, router) if scope]
        print(f"  {kind.name}: {', '.join(scopes)}", file=sys.stderr)
        record.faults.append(fault := Fault(kind.name, list(scopes), time.monotonic(), gentle=kind.gentle))
        scenes.append(Scene(cluster, disks, record, fault, random.Random(f"{seed}/{kind.name}/{group}"), group, router))

    def strike(kind: Kind, scene: Scene) -> None:
        scene.sleep(0, 1.5)
        kind.strike(scene)
        scene.note("undone")

    with ThreadPoolExecutor(len(blows)) as pool:
        strikes = [pool.submit(strike, kind, scene) for (kind, _, _), scene in zip(blows, scenes, strict=True)]
    for scene in scenes:
        # A struck router owes nothing until all of the round is undone: it may need a catalog that is down too.
        fault = scene.fault
        excused = [scope for scope in fault.scopes if (scope in routers if fault.gentle else scope != scene.group)]
        fault.excuses += [[scope, fault.start, time.monotonic()] for scope in excused]
    try:
        for each in strikes:
            each.result()
        recover(cluster, record)
    finally:
        for scene in scenes:
            scene.fault.end = time.monotonic()


def recover(cluster: Cluster, record: Record) -> None:
    """Waits for full health. A process that is gone by now was not stopped by any fault."""
    restarted = set()

    def healthy() -> bool:
        processes = cluster.status()
        for process in processes:
            if process.resyncs or process.rolled_back_ops:
                record.repairs[str(process.pid)] = [process.resyncs or 0, process.rolled_back_ops or 0]
            if not process.pid and process.name not in restarted:
                record.incidents.append([time.monotonic(), f"{process.name} exited unasked"])
                restarted.add(process.name)
                cluster.start(process)
        return not unhealthy(processes)

    try:
        wait_for(healthy, "the cluster to recover", RECOVERY_LIMIT_S)
    except ClusterError as error:
        states = [f"{each.name}: {each.state}, waiting for {each.waiting_for}" for each in unhealthy(cluster.status())]
        raise ClusterError(f"{error}: {states}") from None
