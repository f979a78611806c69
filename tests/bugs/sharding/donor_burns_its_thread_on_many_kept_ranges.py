"""While one member of a recipient is down, an idle donor's primary spends time that grows with the square of the ranges that it has handed over.

One member of g1 is down, and a thousand ranges move there, none next to another. With no client at all, g0's primary then uses a sixth of a core, on the one
thread that serves the group, in stalls of 15 ms or more. With 1,750 it is nearly half. Before kept ranges it was a hundredth, also with 2,500.

Promise: a member that is down costs a donor only space and covered queries (docs/operate/reshaping.md).

Cause: every 100 ms `KeptRanges::review` (crates/shard/src/migration/kept.rs) calls `is_readable` for each kept range, and that filters all of the ownership's
starts. `review_due` is counted from the review's beginning, so one that takes over 100 ms runs again at once. `continue_sweeps` has a like square, in `contains`.

Only 0.4.0 still keeps ranges, so it makes the moves, and the cluster is then upgraded.

With CONTROL=1 no member is down.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import run, shard_by_range
from _disks import IS_CONTROL
from _members import kill, roles
from _upgrades import former_cluster, stop_and_start

MOVES = int(os.environ.get("MOVES", "1000"))
SHARE_MAX = 0.07


def cpu_seconds(pid):
    with open(f"/proc/{pid}/stat") as stat:
        return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def finding():
    with former_cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        shard_by_range(client, "freight.pallets", "_id", 10**6)
        client.freight.pallets.insert_many({"_id": number} for number in range(2 * MOVES))
        if not IS_CONTROL:
            kill(cluster, roles(cluster, "g1")[2])

        def move(start):
            client.admin.command("moveRange", "freight.pallets", min={"_id": start}, max={"_id": start + 1}, toShard="g1")

        with ThreadPoolExecutor(6) as pool:
            list(pool.map(move, range(0, 2 * MOVES, 2)))
        stop_and_start(cluster)
        pid, shares = cluster.primary("g0")["pid"], []
        for _ in range(4):
            before = cpu_seconds(pid)
            time.sleep(1)
            shares.append(cpu_seconds(pid) - before)
        return min(shares) > SHARE_MAX, f"after {MOVES} moves, the idle donor's primary uses {min(shares):.0%} of a core"


run(finding)
