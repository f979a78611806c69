"""Puts the members of each group, and the routers if asked, a millisecond's round trip apart, without netem.

The chaos drill's delay is meant to jitter and reorder, and has one thread for all traffic. This uses its tap device,
but keeps packets in order and gives each path a process of its own. A probe measures the real round trip under load.
"""

import contextlib
import socket
import subprocess
import threading
import time
from collections.abc import Iterator

from drills.chaos.delay import tap_device
from drills.cluster import Cluster, Process, between
from drills.launcher import REPOSITORY

# `make bench-tools` builds it.
DELAY = REPOSITORY / "target/benchmarks/delay"
# Each way. Waking up and crossing the device make up the rest of the millisecond.
HOLD_S = 0.00042
# Likewise for the quarter of a millisecond within a zone.
ZONE_HOLD_S = 0.000045


@contextlib.contextmanager
def one_millisecond_apart(cluster: Cluster, with_routers: bool = False, router_hold_s: float = HOLD_S) -> Iterator[list[float]]:
    """Yields a list that fills with round trips measured between two members' addresses, in milliseconds."""
    nodes, routers, paths = [process for process in cluster.status() if process.group], cluster.routers(), []
    for group in sorted({node.group for node in nodes}):
        members = [node for node in nodes if node.group == group]
        paths += [(members, members), *([(routers, members), (members, routers)] if with_routers else [])]
    with contextlib.ExitStack() as stack:
        rules = []
        for senders, receivers in paths:
            name, _ = stack.enter_context(delay_line(HOLD_S if senders is receivers else router_hold_s))
            rules += [f'{match} fwd to "{name}"' for match in between(senders, receivers, one_way=True)]
        stack.enter_context(cluster.firewall.rules("netdev", 'ingress device "lo"', rules))
        yield stack.enter_context(probing(*cluster.members("g0")[:2]))


@contextlib.contextmanager
def delay_line(hold_s: float) -> Iterator[tuple[str, int]]:
    """Yields the name of a device that holds whatever is forwarded to it, and the process that does so."""
    with tap_device() as (tap, name), subprocess.Popen([DELAY, f"{hold_s:f}s"], stdin=tap) as line:
        try:
            yield name, line.pid
        finally:
            line.kill()


@contextlib.contextmanager
def probing(here: Process, there: Process) -> Iterator[list[float]]:
    round_trips_ms, stop = [], threading.Event()

    def probe() -> None:
        while not stop.wait(0.01):
            began = time.monotonic()
            for sender, receiver in [(near, far), (far, near)]:
                sender.sendall(b"?")
                receiver.recv(1)
            round_trips_ms.append((time.monotonic() - began) * 1000)

    with (
        socket.create_server((there.ip, 0)) as listener,
        socket.create_connection(listener.getsockname(), timeout=5, source_address=(here.ip, 0)) as near,
        listener.accept()[0] as far,
    ):
        far.settimeout(5)
        prober = threading.Thread(target=probe)
        prober.start()
        try:
            yield round_trips_ms
        finally:
            stop.set()
            prober.join()
