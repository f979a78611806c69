"""One secondary's machine gains ten seconds of uptime. Both other members then exit, the primary among them, and give up their marks.

The group serves nothing until someone starts them again. A clock that gains over a thousandth should do the same in time, since a floor never falls.
It needs root, for a time namespace. 0.4.0 goes on serving.

Promise: "Clocks may be wrong and may jump", and a group serves while two of its three members are well and in touch (docs/reference/guarantees.md).

Cause: `UptimeWatch::meet` (crates/server/src/net/lost_time.rs) believes any one peer's floor, which is timed by that peer's own clock. A peer that
finds that all the others have lost the same time is more likely wrong itself.

With CONTROL=1 the member is started again with its uptime as it was.
"""
import time

from _cluster import Cluster, run
from _disks import IS_CONTROL
from _members import ByHand, command_of, kill, latest, read_ids, roles

LEAP_S = 0 if IS_CONTROL else 10


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        cluster.client().freight.pallets.insert_one({"_id": 1})
        *others, leaper = roles(cluster)
        command = command_of(leaper)
        kill(cluster, leaper)
        with ByHand(["unshare", "--time", f"--boottime={LEAP_S}", f"--monotonic={LEAP_S}", *command]) as node:
            time.sleep(5)
            assert node.process.poll() is None, "the member could not be started in a time namespace"
            exited = sum(not latest(cluster, other)["pid"] for other in others)
            is_served = read_ids(cluster, 4) == {1}
        return exited > 0 or not is_served, f"{exited} of the two sound members exited; the group serves: {is_served}"


run(finding)
