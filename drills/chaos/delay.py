"""Delays and reorders packets between loopback addresses, on kernels that have no netem.

The firewall hands matching packets to a tap device. A thread holds each for a while and writes it back, and the
kernel then delivers it as if it had just arrived.
"""

import contextlib
import fcntl
import heapq
import os
import random
import select
import struct
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from drills.cluster import Firewall, Process, between
from drills.launcher import ClusterError, run

# From <linux/if_tun.h>.
TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x0002, 0x1000
TAP_ADDRESS = bytes.fromhex("020000000001")
IPV4 = b"\x08\x00"


@contextlib.contextmanager
def delayed(firewall: Firewall, these: list[Process], those: list[Process], delay_s: float) -> Iterator[None]:
    """Holds each packet between `these` and `those`, both ways, for `delay_s` and up to a fifth more."""
    with tap_device() as (tap, name):
        stop = threading.Event()
        line = threading.Thread(target=_hold_and_return, args=(tap, delay_s, stop))
        line.start()
        try:
            rules = [f'{match} fwd to "{name}"' for match in between(these, those)]
            with firewall.rules("netdev", 'ingress device "lo"', rules):
                yield
        finally:
            stop.set()
            line.join()


def why_unavailable(firewall: Firewall, these: list[Process], those: list[Process]) -> str | None:
    try:
        with delayed(firewall, these, those, 0):
            return None
    except (OSError, ClusterError) as error:
        return f"tap devices or nftables forwarding are missing, or need root: {error}"


@contextlib.contextmanager
def tap_device() -> Iterator[tuple[int, str]]:
    """A device that lasts only as long as its descriptor, and that accepts packets with loopback addresses."""
    tap = os.open("/dev/net/tun", os.O_RDWR)
    try:
        request = fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", b"waybill%d", IFF_TAP | IFF_NO_PI))
        name = request[:16].rstrip(b"\0").decode()
        for setting, value in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")]:
            Path(f"/proc/sys/net/ipv4/conf/{name}/{setting}").write_text(value)
        run("ip", "link", "set", name, "address", TAP_ADDRESS.hex(":"), "mtu", 65521, "txqueuelen", 10_000, "up")
        yield tap, name
    finally:
        os.close(tap)


def _hold_and_return(tap: int, delay_s: float, stop: threading.Event) -> None:
    held: list[tuple[float, bytes]] = []
    while held or not stop.is_set():
        wait_s = max(0, held[0][0] - time.monotonic()) if held else 0.05
        if select.select([tap], [], [], wait_s)[0]:
            frame = os.read(tap, 1 << 17)
            if frame[12:14] == IPV4:
                heapq.heappush(held, (time.monotonic() + delay_s * random.uniform(1, 1.2), frame))
        while held and held[0][0] <= time.monotonic():
            os.write(tap, TAP_ADDRESS + heapq.heappop(held)[1][6:])
