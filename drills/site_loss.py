"""Groups of five over three sites, 30 ms apart, lose a site and one more member under the main job.

Every group grows from three while it serves, to two members in each of sites a and b, and one in c. Then:

1. Site c is lost together with each group's primary, or one more of its members. They come back, the last on empty disks.
2. Site a is lost for good. One of its members is replaced, and then one more member is lost as well.
3. The rest are repaired, and every group shrinks to three.

Routers and clients are beside all the sites. The main job must see no error, and pass its audit.
"""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from drills import staging
from drills.chaos import delay
from drills.cluster import Cluster, Process
from drills.staging import MainJob, require, say

FAILOVER_LIMIT_MS = 10_000


def site(cluster: Cluster, groups: list[str], number: int) -> list[Process]:
    return [member for group in groups for member in cluster.members(group)[number::3]]


def lose_power(cluster: Cluster, members: list[Process]) -> None:
    say(f"losing {' '.join(member.name for member in members)}")
    cluster.kill(*members)
    for member in members:
        assert member.mark_file
        Path(member.mark_file).unlink()


class Drill:
    def __init__(self, round_trip_ms: int, hold_s: int):
        self.one_way_s, self.hold_s = round_trip_ms / 2000, hold_s

    async def __call__(self, cluster: Cluster, job: MainJob) -> dict:
        groups = sorted({process.group for process in cluster.status() if process.group})
        why = delay.why_unavailable(cluster.firewall, site(cluster, groups, 0), site(cluster, groups, 1))
        require(not why, f"this drill delays packets: {why}")
        with contextlib.ExitStack() as distances, ThreadPoolExecutor() as pool:

            def operate(verb: str, subjects: list[str]) -> None:
                """A new node is beside all the sites until its command has ended."""
                say(f"{verb} {' '.join(subjects)}")
                list(pool.map(lambda subject: cluster.run(verb, subject), subjects))
                distances.close()
                a, b, c = (site(cluster, groups, number) for number in range(3))
                for these, those in [(a, b + c), (b, c)]:
                    distances.enter_context(delay.delayed(cluster.firewall, these, those, self.one_way_s))

            operate("grow", groups)
            time.sleep(self.hold_s)

            small = site(cluster, groups, 2)
            names = {member.name for member in small}
            primaries = [cluster.primary(group) for group in groups]
            more = [cluster.members(group)[0] if it.name in names else it for group, it in zip(groups, primaries, strict=True)]
            lose_power(cluster, small + more)
            time.sleep(self.hold_s)
            for member in more:
                assert member.data_dir
                shutil.rmtree(member.data_dir)
            for member in small + more:
                cluster.start(member)
            cluster.wait_until_healthy(120)

            large = site(cluster, groups, 0)
            lose_power(cluster, large)
            time.sleep(self.hold_s)
            operate("replace", [member.name for member in large[::2]])
            more = [cluster.primary(group) for group in groups]
            lose_power(cluster, more)
            time.sleep(self.hold_s)
            for member in more:
                cluster.start(member)
            operate("replace", [member.name for member in large[1::2]])
            cluster.wait_until_healthy(120)
            operate("shrink", groups)
            require(all(len(cluster.members(group)) == 3 for group in groups), "a group has not shrunk")
            time.sleep(self.hold_s)
        gap_ms = job.finish()["longest_gap_ms"]
        require(gap_ms < FAILOVER_LIMIT_MS, f"writes stopped for {gap_ms} ms")
        return {"groups": len(groups), "round_trip_ms": round(2000 * self.one_way_s)}


if __name__ == "__main__":
    parser = staging.arguments(__doc__)
    parser.add_argument("--round-trip-ms", type=int, default=30, help="between sites")
    parser.add_argument("--hold-s", type=int, default=15, help="how long each loss lasts")
    parser.set_defaults(groups=2, rate=300)
    options = parser.parse_args()
    staging.run_drill(Drill(options.round_trip_ms, options.hold_s), options)
