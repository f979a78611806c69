"""Faults that leave a member or a router neither well nor dead. Only `--grey` deals them, so other seeds are as they were."""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from drills.cluster import Process
from drills.launcher import wait_for

from . import delay
from .faults import DELAY, FIREWALL, GROUP, GROUP_AND_ROUTER, MOUNTS, Kind
from .scene import Scene

KINDS: dict[str, Kind] = {}
PROMISED_S = 10


def fault(target: str, needs: str | None = None):
    def register(strike: Callable[[Scene], None]) -> Callable[[Scene], None]:
        KINDS[strike.__name__] = Kind(strike.__name__, strike, target, needs)
        return strike

    return register


@fault(GROUP, FIREWALL)
def hide_primary_from_routers(scene: Scene) -> None:
    """It stays hidden past the promised ten seconds, and the group has no excuse."""
    sides = [[primary := scene.primary()], scene.cluster.routers()]
    scene.random.shuffle(sides)
    with scene.cut(*sides, one_way=scene.random.random() < 0.5):
        if not _await_successor(scene, primary, lambda: time.sleep(0.1)):
            scene.record.incidents.append([time.monotonic(), f"{primary.name} kept the lead with no router reaching it"])
        scene.sleep(8, 10)


@fault(GROUP_AND_ROUTER, FIREWALL)
def hide_primary_from_one_router(scene: Scene) -> None:
    """A backup relays for that router, and is restarted meanwhile."""
    with scene.cut([scene.primary()], [scene.router()]):
        scene.sleep(3, 5)
        for backup in scene.peers(scene.primary()):
            scene.kill(backup)
            scene.start(backup)
            scene.wait_for_group()
            scene.sleep(2, 3)


@fault(GROUP)
def stutter_primary(scene: Scene) -> None:
    """Its pauses are about as long as backups wait."""
    primary = scene.primary()
    for _ in range(8):
        with scene.paused(primary):
            scene.sleep(0.25, 0.6)
        scene.sleep(0, 0.3)


@fault(GROUP)
def starve_primary(scene: Scene) -> None:
    def starve() -> None:
        with scene.cluster.paused(primary):
            time.sleep(0.12)
        time.sleep(0.005)

    scene.note(f"starve {(primary := scene.primary()).name}")
    _await_successor(scene, primary, starve)


@fault(GROUP, DELAY)
def slow_link_to_primary(scene: Scene) -> None:
    primary, delay_s = scene.primary(), scene.random.choice([0.04, 0.15])
    scene.note(f"delay {primary.name} by {delay_s} s each way")
    with delay.delayed(scene.cluster.firewall, [primary], scene.everyone_but(primary), delay_s):
        _await_successor(scene, primary, lambda: time.sleep(0.1))


@fault(GROUP, FIREWALL)
def lossy_link_to_primary(scene: Scene) -> None:
    primary = scene.primary()
    with scene.cut([primary], scene.everyone_but(primary), loss_percent=scene.random.choice([15, 30])):
        scene.sleep(11, 12)


@fault(GROUP, MOUNTS)
def slow_disk_of_primary(scene: Scene) -> None:
    def stall() -> None:
        with scene.disks.stalled(primary):
            time.sleep(0.15)
        time.sleep(0.01)

    scene.note(f"stall the disk of {(primary := scene.primary()).name}")
    _await_successor(scene, primary, stall)


def _await_successor(scene: Scene, primary: Process, afflict: Callable[[], None]) -> bool:
    """Calls `afflict` again and again until another member leads, and says whether one did within the promised time."""
    scene.blow()
    struck = time.monotonic()
    with ThreadPoolExecutor(1) as pool:
        succession = pool.submit(wait_for, lambda: scene.primary().term > primary.term, "a successor", PROMISED_S)
        while not succession.done():
            afflict()
    outcome = "still led" if succession.exception() else "was replaced"
    scene.note(news := f"{primary.name} {outcome} after {time.monotonic() - struck:.1f} s")
    print(f"    {scene.fault.name}: {news}", file=sys.stderr)
    return not succession.exception()
