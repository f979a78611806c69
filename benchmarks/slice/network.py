"""Delays every packet between the cluster's processes, and counts those that carry data."""

import contextlib
import ctypes
import json
import os
import resource
import statistics
import sys
from collections.abc import Iterator
from dataclasses import dataclass

from benchmarks.round_trips import HOLD_S, delay_line, probing
from drills.cluster import Cluster, between
from drills.launcher import run

# From <sched.h>.
CLONE_NEWNET = 0x40000000
# What waking up and crossing the device add to a packet's hold.
CROSSING_S = 0.0005 - HOLD_S
# The length of a packet that only acknowledges: the headers of IP and TCP, with timestamps.
BARE_BYTES = 52
PATHS = ("to_nodes", "to_routers", "between_members")
# A line also does the receiver's kernel work and wakes it, so it fills at about 70,000 packets a second in a virtual machine.
LINES = 5
# Each direction of a connection keeps to one line, and so stays in order.
FLOW = "jhash ip saddr . ip daddr . tcp sport . tcp dport"


@dataclass
class Network:
    table: str
    line_pids: list[int]
    round_trips_ms: list[float]

    def packets(self) -> dict[str, int]:
        """The packets with data that have taken each path so far."""
        listed = json.loads(run("nft", "--json", "list", "table", "netdev", self.table))["nftables"]
        rules = [entry["rule"] for entry in listed if "comment" in entry.get("rule", {})]
        return {rule["comment"]: rule["expr"][-1]["counter"]["packets"] for rule in rules}

    def round_trip_ms(self) -> dict[str, float]:
        percentiles = statistics.quantiles(self.round_trips_ms, n=100)
        return {"p50": percentiles[49], "p99": percentiles[98]}


def enter_namespace() -> None:
    """In a network of its own, no other traffic is delayed, and no rule or device is left behind. It has a data centre's largest packet."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        sys.exit("this makes a network namespace, so run it as root")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    run("ip", "link", "set", "lo", "mtu", 9001, "up")
    run("sysctl", "-w", "net.ipv4.ip_local_port_range=30000 65000", "net.core.somaxconn=16384")


@contextlib.contextmanager
def delayed(cluster: Cluster, round_trip_ms: float) -> Iterator[Network]:
    """Clients are beside their routers, so their packets pass at once."""
    routers = cluster.routers()
    nodes = [process for process in cluster.status() if process.group]
    with contextlib.ExitStack() as stack:
        rules, pids = [], []
        for path, ends in zip(PATHS, [(routers, nodes), (nodes, routers), (nodes, nodes)], strict=True):
            [match] = between(*ends, one_way=True)
            rules.append(f'{match} ip length > {BARE_BYTES} counter comment "{path}"')
        [match] = between(routers + nodes, routers + nodes, one_way=True)
        for line in range(LINES):
            device, pid = stack.enter_context(delay_line(max(0, round_trip_ms / 2000 - CROSSING_S)))
            rules.append(f'{FLOW} mod {LINES} seed 0 == {line} {match} fwd to "{device}"')
            pids.append(pid)
        stack.enter_context(cluster.firewall.rules("netdev", 'ingress device "lo"', rules))
        # The probe's thread inherits this priority, so that it times the network and not a wait for its core.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        round_trips_ms = stack.enter_context(probing(routers[0], nodes[0]))
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
        yield Network(cluster.firewall.table, pids, round_trips_ms)
