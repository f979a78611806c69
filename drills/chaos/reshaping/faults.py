"""Changes to the cluster's groups and members. A gentle one may cause an application no error."""

import contextlib
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pymongo
from pymongo.errors import PyMongoError

from drills.cluster import Process, unhealthy
from drills.launcher import ClusterError, wait_for

from ..faults import CLUSTER, GROUP, MOUNTS, ROUTER, Kind
from ..scene import RECOVERY_LIMIT_S, Scene
from .changes import Operator

# No time is promised for these changes. This is enough for the round's other faults to end, and then for the work.
FINISH_LIMIT_S = 150

KINDS: dict[str, Kind] = {}


def fault(target: str, gentle: bool = False, needs: str | None = None):
    def register(strike: Callable[[Scene], None]) -> Callable[[Scene], None]:
        KINDS[strike.__name__] = Kind(strike.__name__, strike, target, needs, gentle)
        return strike

    return register


def _add_group(scene: Scene) -> None:
    group = _until_done(scene, "add-group")
    scene.fault.scopes.append(group)
    for member in scene.cluster.members(group):
        _give_disk(scene, member)


def _drain_group(scene: Scene) -> None:
    """Only begins it. It goes on under the next rounds' faults, which may strike the group itself."""
    ask_for_removal(scene.cluster.uri, scene.group, until=("started", "ongoing", "completed"))


def ask_for_removal(uri: str, group: str, until: tuple[str, ...]) -> str:
    """Repeats `removeShard` until it gives one of the states in `until`, and returns that."""
    last_reply = None

    def ask() -> str | None:
        nonlocal last_reply
        try:
            with pymongo.timeout(5):
                last_reply = driver.admin.command("removeShard", group)
            return last_reply["state"] if last_reply["state"] in until else None
        except PyMongoError as error:
            last_reply = error
            return None

    with pymongo.MongoClient(uri, localThresholdMS=1000) as driver:
        try:
            return wait_for(ask, f"the removal of {group} to be {' or '.join(until)}", FINISH_LIMIT_S, every_s=0.3)
        except ClusterError as error:
            raise ClusterError(f"{error}: {last_reply}") from None


# These two come on top of a round's faults, so they are not in the deck.
ADD_GROUP = Kind("add_group", _add_group, GROUP, None, gentle=True)
DRAIN_GROUP = Kind("drain_group", _drain_group, GROUP, None, gentle=True)


@fault(GROUP, gentle=True)
def replace_live_member(scene: Scene) -> None:
    _replace(scene, scene.member())


@fault(GROUP)
def replace_dead_member(scene: Scene) -> None:
    """It comes back from the dead afterwards, on its old disk."""
    scene.kill(member := scene.member())
    scene.sleep(0, 3)
    _replace(scene, member, revive=True)


@fault(GROUP)
def replace_paused_primary(scene: Scene) -> None:
    """It wakes, believing itself primary, while its place is being given away."""
    with ThreadPoolExecutor(1) as pool:
        with scene.paused(primary := scene.primary()):
            replacing = pool.submit(_replace, scene, primary)
            scene.sleep(1, 3)
        replacing.result()


@fault(GROUP, needs=MOUNTS)
def replace_member_with_full_disk(scene: Scene) -> None:
    """The disk stays full, as it would if that were the reason for a new machine."""
    member = scene.member()
    scene.note(f"fill the disk of {member.name}, a {member.state}")
    with scene.excused() if member.state == "primary" else contextlib.nullcontext(), scene.disks.full(member):
        scene.sleep(1, 6)
        newcomer = _until_done(scene, "replace", member.name)
    _settle_in(scene, member, newcomer)


@fault(GROUP)
def interrupt_replacement(scene: Scene) -> None:
    """Some of the group die while it has no spare: the newcomer, the others, or both."""
    member, before = scene.member(), {each.name for each in scene.cluster.members(scene.group)}
    with ThreadPoolExecutor(1) as pool:
        replacing = pool.submit(_until_done, scene, "replace", member.name)
        scene.blow()
        wait_for(
            lambda: any(each.pid and each.name not in before for each in scene.cluster.members(scene.group)),
            f"a node to start in place of {member.name}",
            FINISH_LIMIT_S,
            every_s=0.01,
        )
        scene.sleep(0, 0.3)
        victims = scene.random.sample(scene.cluster.members(scene.group), scene.random.choice([1, 1, 2, 3]))
        with scene.excused():
            scene.kill(*victims)
            scene.sleep(0, 2)
            # Repeating the command starts the newcomer again.
            scene.start(*(victim for victim in victims if victim.name in before))
            newcomer = replacing.result()
            _until_done(scene, "replace", member.name)
    _settle_in(scene, member, newcomer)


@fault(GROUP, gentle=True)
def restart_group_in_turn(scene: Scene) -> None:
    scene.cluster.run("restart", *(member.name for member in scene.cluster.members(scene.group)))


@fault(ROUTER, gentle=True)
def drain_and_restart_router(scene: Scene) -> None:
    scene.cluster.run("restart", scene.router_name)


@fault(CLUSTER, gentle=True)
def restart_everything_in_turn(scene: Scene) -> None:
    scene.cluster.run("restart")


@fault(ROUTER)
def pause_router_across_moves(scene: Scene) -> None:
    """It wakes holding copies of writes, and routes, from before the ranges moved and the bin was dropped."""
    others = [f"127.0.0.1:{router.port}" for router in scene.cluster.routers() if router.name != scene.router_name]
    groups = sorted({process.group for process in scene.cluster.status() if process.group})
    with pymongo.MongoClient(others) as driver:
        operator = Operator(driver, scene.record, random.Random(scene.random.random()), groups)
        for _ in range(2):
            with scene.paused(scene.router()):
                until = time.monotonic() + scene.random.uniform(2, 5)
                while time.monotonic() < until:
                    operator.move_range(operator.random.choice(["lists", "roaming"]))
                operator.empty_bin()
            scene.sleep(0.5, 1)


def _replace(scene: Scene, member: Process, revive: bool = False) -> None:
    if member.state == "primary":
        scene.blow()
    newcomer = _until_done(scene, "replace", member.name)
    if revive:
        scene.note(f"start {member.name}, which has been replaced")
        with contextlib.suppress(ClusterError):
            scene.cluster.start(member)
        scene.sleep(2, 3)
        # This stops it, if it has not stopped by itself.
        _until_done(scene, "replace", member.name)
    _settle_in(scene, member, newcomer)


def _settle_in(scene: Scene, old: Process, newcomer: str) -> None:
    scene.disks.discard(old)
    _give_disk(scene, scene.cluster.process(newcomer))


def _give_disk(scene: Scene, node: Process) -> None:
    """Restarts a new node, as a rolling restart would, on a disk of its own that later faults can strike."""
    if scene.disks.why_not_mounted:
        return
    wait_for(lambda: not unhealthy(scene.cluster.members(node.group)), f"{node.group} to be well", RECOVERY_LIMIT_S)
    # A backup says that it has caught up one heartbeat before its primary knows.
    time.sleep(0.3)
    scene.terminate(node := scene.cluster.process(node.name))
    scene.disks.adopt(node)
    scene.start(node)


def _until_done(scene: Scene, *command: str) -> str:
    """Repeats a command that is documented as safe to repeat, and returns what it printed."""
    deadline = time.monotonic() + FINISH_LIMIT_S
    while True:
        scene.note(" ".join(command))
        try:
            return scene.cluster.run(*command).strip()
        except ClusterError as error:
            scene.note(str(error)[-300:])
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)
