"""The faults. Each strikes one group, one router, both, or the whole cluster, and undoes itself before it returns.

They stay within the documented fault model: a group loses or damages one member's disk at a time, and that member has
caught up before the next is touched.
"""

import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass

from drills.cluster import Process, unhealthy
from drills.launcher import wait_for

from . import delay
from .scene import LIBFAKETIME, RECOVERY_LIMIT_S, Scene

GROUP, ROUTER, GROUP_AND_ROUTER, CLUSTER = "group", "router", "group and router", "cluster"
FIREWALL, DELAY, MOUNTS, FAKETIME = "firewall", "delay", "mounts", "faketime"
CLOCK_OFFSETS_S = [0.3, 2, 20, 3600, 40 * 86_400]


@dataclass(frozen=True)
class Kind:
    name: str
    strike: Callable[[Scene], None]
    target: str
    needs: str | None
    gentle: bool = False


KINDS: dict[str, Kind] = {}


def fault(target: str, needs: str | None = None):
    def register(strike: Callable[[Scene], None]) -> Callable[[Scene], None]:
        KINDS[strike.__name__] = Kind(strike.__name__, strike, target, needs)
        return strike

    return register


# Processes.


@fault(GROUP)
def kill_primary(scene: Scene) -> None:
    scene.kill(primary := scene.primary())
    scene.outlast_the_promise()
    scene.start(primary)


@fault(GROUP)
def kill_backup(scene: Scene) -> None:
    scene.kill(backup := scene.backup())
    scene.hold()
    scene.start(backup)


@fault(GROUP)
def terminate_member(scene: Scene) -> None:
    scene.terminate(member := scene.member())
    scene.hold()
    scene.start(member)


@fault(GROUP)
def kill_each_new_primary(scene: Scene) -> None:
    for _ in range(4):
        scene.kill(primary := scene.primary())
        scene.sleep(0, 1)
        scene.start(primary)


@fault(GROUP)
def kill_majority(scene: Scene) -> None:
    """An outage long enough to show whether the other groups wait for this one."""
    victims = scene.random.sample(scene.cluster.members(scene.group), scene.random.choice([2, 3]))
    with scene.excused():
        scene.kill(*victims)
        scene.sleep(5, 8)
        scene.start(*victims)


@fault(GROUP)
def pause_primary(scene: Scene) -> None:
    with scene.paused(scene.primary()):
        scene.hold()


@fault(GROUP)
def pause_members_in_turn(scene: Scene) -> None:
    members = scene.cluster.members(scene.group)
    for _ in range(5):
        scene.blow()
        with scene.paused(scene.random.choice(members)):
            scene.sleep(0.2, 2.5)


@fault(ROUTER)
def kill_router(scene: Scene) -> None:
    for _ in range(2):
        scene.kill(router := scene.router())
        scene.sleep(0, 4)
        scene.start(router)
        scene.sleep(1.5, 2.5)


@fault(ROUTER)
def terminate_router(scene: Scene) -> None:
    scene.terminate(router := scene.router())
    scene.hold()
    scene.start(router)


@fault(ROUTER)
def pause_router(scene: Scene) -> None:
    """It wakes as the coordinator of transactions that others have settled meanwhile."""
    for _ in range(2):
        with scene.paused(scene.router()):
            scene.sleep(1, 5)
        scene.sleep(0.5, 1)


@fault(GROUP_AND_ROUTER)
def kill_primary_and_router(scene: Scene) -> None:
    scene.kill(*(victims := [scene.primary(), scene.router()]))
    scene.hold()
    scene.start(*victims)


@fault(CLUSTER)
def kill_everything(scene: Scene) -> None:
    scene.kill(*(everyone := scene.cluster.status()))
    scene.start(*scene.random.sample(everyone, len(everyone)))


# The network.


@fault(GROUP, FIREWALL)
def isolate_primary(scene: Scene) -> None:
    primary = scene.primary()
    with scene.cut([primary], scene.everyone_but(primary)):
        scene.hold()


@fault(GROUP, FIREWALL)
def cut_primary_from_peers(scene: Scene) -> None:
    """Routers still reach it, so it takes writes that must be rolled back and is asked for reads it must not serve."""
    primary = scene.primary()
    with scene.cut([primary], scene.peers(primary)):
        scene.hold()


@fault(GROUP, FIREWALL)
def cut_one_way(scene: Scene) -> None:
    member = scene.member()
    sides = [[member], scene.random.choice([scene.peers, scene.everyone_but])(member)]
    scene.random.shuffle(sides)
    with scene.cut(*sides, one_way=True):
        scene.hold()


@fault(GROUP, FIREWALL)
def cut_primary_from_one_backup(scene: Scene) -> None:
    with scene.cut([scene.primary()], [scene.backup()]):
        scene.hold()


@fault(GROUP, FIREWALL)
def cut_primary_from_routers(scene: Scene) -> None:
    with scene.cut([scene.primary()], scene.cluster.routers()):
        scene.outlast_the_promise()


@fault(GROUP_AND_ROUTER, FIREWALL)
def split_brain(scene: Scene) -> None:
    """One router knows only the old primary, while the others move on to its successor."""
    primary, router = scene.primary(), scene.router()
    with scene.cut([primary, router], scene.peers(primary)):
        # Asleep through the election, the old primary wakes with no reason to doubt itself.
        with scene.paused(primary) if scene.random.random() < 0.5 else contextlib.nullcontext():
            scene.sleep(3, 4)
        scene.sleep(2, 4)


@fault(GROUP_AND_ROUTER, FIREWALL)
def cut_router_from_group(scene: Scene) -> None:
    """Its transactions are left prepared in some groups only, or with votes that it never hears."""
    sides = [[scene.router()], scene.cluster.members(scene.group)]
    scene.random.shuffle(sides)
    with scene.cut(*sides, one_way=scene.random.random() < 0.5):
        scene.hold()


@fault(ROUTER, FIREWALL)
def isolate_router(scene: Scene) -> None:
    router = scene.router()
    with scene.cut([router], scene.everyone_but(router)):
        scene.hold()


@fault(GROUP, FIREWALL)
def lose_packets(scene: Scene) -> None:
    """At 30% half of all round trips fail, on every link. No two members are then in touch, so no bound is promised."""
    members, percent = scene.cluster.members(scene.group), scene.random.choice([2, 10, 30])
    excuse = scene.excused() if percent == 30 else contextlib.nullcontext()
    with excuse, scene.cut(members, members + scene.cluster.routers(), loss_percent=percent):
        scene.outlast_the_promise()


@fault(GROUP, DELAY)
def delay_member(scene: Scene) -> None:
    _delay(scene, scene.member())


@fault(ROUTER, DELAY)
def delay_router(scene: Scene) -> None:
    _delay(scene, scene.router())


def _delay(scene: Scene, process: Process) -> None:
    delay_s = scene.random.choice([0.005, 0.03, 0.15])
    scene.note(f"delay {process.name} by {delay_s} s each way")
    with delay.delayed(scene.cluster.firewall, [process], scene.everyone_but(process), delay_s):
        scene.sleep(4, 8)


# Clocks. A process keeps its wrong clock until something restarts it.


@fault(GROUP, FAKETIME)
def skew_primary_clock(scene: Scene) -> None:
    scene.terminate(member := scene.member())
    with _wrong_clock(scene, member):
        scene.wait_for_group()
        _promote(scene, member)


@fault(ROUTER, FAKETIME)
def skew_router_clock(scene: Scene) -> None:
    scene.terminate(router := scene.router())
    with _wrong_clock(scene, router):
        scene.sleep(1, 2)


@contextlib.contextmanager
def _wrong_clock(scene: Scene, process: Process):
    """Starts `process` with its clock off, and makes that clock jump twice after the block."""
    clock = scene.cluster.scratch / f"{process.name}.clock"

    def jump() -> None:
        offset_s = scene.random.choice(CLOCK_OFFSETS_S) * scene.random.choice([-1, 1])
        scene.note(f"set the clock of {process.name} to {offset_s:+} s")
        (draft := clock.with_suffix(".new")).write_text(f"{offset_s:+}\n")
        draft.replace(clock)

    jump()
    environment = {
        "LD_PRELOAD": LIBFAKETIME,
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    scene.start(process, environment=environment)
    yield
    for _ in range(2):
        scene.sleep(2, 3)
        jump()
    scene.sleep(2, 3)


# Disks.


@fault(GROUP)
def old_disk(scene: Scene) -> None:
    member = _copy_disk(scene, scene.member())
    scene.sleep(1, 4)
    scene.kill(scene.cluster.process(member.name))
    _swap_disk(scene, member, scene.disks.put_back)
    scene.start(member)


@fault(GROUP)
def empty_disk(scene: Scene) -> None:
    """The resync is itself interrupted, half of the time."""
    scene.kill(member := scene.member())
    _swap_disk(scene, member, scene.disks.empty)
    scene.start(member)
    if scene.random.random() < 0.5:
        scene.sleep(0, 1.5)
        scene.kill(scene.cluster.process(member.name))
        scene.start(member)


@fault(GROUP)
def lagging_backup_and_old_disk(scene: Scene) -> None:
    _forget_behind_a_lagging_backup(scene, scene.disks.put_back)


@fault(GROUP)
def lagging_backup_and_empty_disk(scene: Scene) -> None:
    _forget_behind_a_lagging_backup(scene, scene.disks.empty)


def _forget_behind_a_lagging_backup(scene: Scene, swap: Callable[[Process], None]) -> None:
    """Two members acknowledge writes. One forgets them and meets the third, while the only one that knows is down."""
    lagging = scene.backup()
    forgetful, witness = scene.random.sample(scene.peers(lagging), 2)
    _copy_disk(scene, forgetful)
    scene.kill(lagging)
    scene.sleep(2, 4)
    with scene.excused():
        scene.kill(forgetful, witness)
        _swap_disk(scene, forgetful, swap)
        scene.start(lagging, forgetful)
        scene.sleep(13, 15)
        scene.note(f"waiting for: {[member.waiting_for for member in scene.cluster.members(scene.group)]}")
        scene.start(witness)


@fault(GROUP)
def corrupt_log(scene: Scene) -> None:
    _corrupt(scene, "log")


@fault(GROUP)
def corrupt_store(scene: Scene) -> None:
    _corrupt(scene, "store")


def _corrupt(scene: Scene, part: str) -> None:
    member = scene.member()
    scene.random.choice([scene.kill, scene.terminate])(member)
    scene.note(f"damage the {part} of {member.name}: {scene.disks.damage(member, part, scene.random)}")
    scene.start(member)
    _nurse(scene, member)
    if scene.cluster.process(member.name).resyncs:
        return
    # The damage may lie where nothing has read yet. Clients should get the chance to.
    _promote(scene, member, settle=lambda: _nurse(scene, member))
    scene.sleep(3, 4)
    scene.blow()
    _nurse(scene, member)
    if not (member := scene.cluster.process(member.name)).resyncs:
        # If it is still there, a later fault on another member would be the group's second bad disk.
        scene.blow()
        scene.cluster.kill(member)
        _swap_disk(scene, member, scene.disks.empty)
        scene.start(member)


def _nurse(scene: Scene, damaged: Process) -> None:
    """Waits for the group to recover. A node may stop on finding damage, so it is restarted as a supervisor would."""

    def recovered() -> bool:
        members = scene.cluster.members(scene.group)
        if any(member.name == damaged.name and not member.pid for member in members):
            scene.start(damaged)
            time.sleep(1)
        return not unhealthy(members)

    wait_for(recovered, f"{damaged.name} to repair itself", RECOVERY_LIMIT_S)


@fault(GROUP)
def reboot_member(scene: Scene) -> None:
    scene.kill(member := scene.member())
    scene.disks.lose_power(member)
    scene.hold()
    scene.start(member)


@fault(GROUP)
def reboot_group(scene: Scene) -> None:
    with scene.excused():
        _reboot(scene, scene.random.sample(scene.cluster.members(scene.group), scene.random.choice([2, 3])))


@fault(CLUSTER)
def reboot_everything(scene: Scene) -> None:
    _reboot(scene, scene.cluster.status())


def _reboot(scene: Scene, processes: list[Process]) -> None:
    scene.kill(*processes)
    scene.disks.lose_power(*(process for process in processes if process.kind == "node"))
    scene.start(*scene.random.sample(processes, len(processes)))


@fault(GROUP, MOUNTS)
def slow_disk(scene: Scene) -> None:
    member, longest_s = scene.member(), scene.random.choice([0.05, 0.5, 3])
    scene.note(f"stall the disk of {member.name} for up to {longest_s} s at a time")
    for _ in range(min(60, int(12 / longest_s))):
        with scene.disks.stalled(member):
            scene.sleep(0, longest_s)
        time.sleep(0.02)


@fault(GROUP, MOUNTS)
def full_disk(scene: Scene) -> None:
    member = scene.member()
    scene.note(f"fill the disk of {member.name}, a {member.state}")
    with scene.disks.full(member):
        if member.state == "primary":
            scene.blow()
        scene.outlast_the_promise()


@fault(GROUP, MOUNTS)
def failed_disk(scene: Scene) -> None:
    member = scene.member()
    scene.note(f"fail the disk of {member.name}, a {member.state}")
    scene.blow()
    scene.disks.fail(member)
    scene.hold()
    scene.note(f"{member.name} {'is still running' if member.is_running() else 'has stopped'}")
    scene.cluster.kill(member)
    scene.disks.reattach(member)
    scene.start(member)


def _copy_disk(scene: Scene, member: Process) -> Process:
    with scene.paused(member):
        scene.disks.copy_aside(member)
    return member


def _swap_disk(scene: Scene, member: Process, swap: Callable[[Process], None]) -> None:
    rebooted = scene.random.random() < 0.5
    scene.note(f"{swap.__name__} the disk of {member.name}, {'with a reboot' if rebooted else 'keeping its mark'}")
    swap(member)
    if rebooted:
        scene.disks.lose_power(member)


def _promote(scene: Scene, member: Process, settle: Callable[[], None] | None = None) -> None:
    """Restarts primaries, a few times at most, in the hope that `member` is elected."""
    for _ in range(4):
        if (primary := scene.primary()).name == member.name:
            scene.note(f"{member.name} is primary")
            return
        scene.terminate(primary)
        scene.start(primary)
        (settle or scene.wait_for_group)()
