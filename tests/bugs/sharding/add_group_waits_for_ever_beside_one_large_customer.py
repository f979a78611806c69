"""If one value of the shard key is more than a group's share, `waybill cluster add-group --wait` never returns. No fault is needed.

One customer has 35% of the bookings, and the cluster grows from three groups to four. The balancer soon does all that can be done. But `balancerStatus` says
`balanced: false` for good, the command prints "... to move, in 0 moves now" for good, and nothing names the collection or the key that cannot be divided.
MongoDB marks such a range `jumbo`. Either end the wait, or fail and name the key."""
import os
import subprocess

from _cluster import BINARY, Cluster, run

SHARE = 0 if os.environ.get("CONTROL") else 35


def finding():
    with Cluster(groups=3) as cluster:
        client = cluster.client()
        client.admin.command("shardCollection", "freight.bookings", key={"customer": 1})
        client.freight.bookings.insert_many([{"customer": 0 if n % 100 < SHARE else 1 + n % 199, "notes": "x" * 450} for n in range(40_000)], ordered=False)
        try:
            done = subprocess.run([BINARY, "cluster", "add-group", "--dir", cluster.dir, "--wait"], capture_output=True, text=True, timeout=75)
            return False, f"it exited {done.returncode}: {done.stderr.splitlines()[-1]}"
        except subprocess.TimeoutExpired as late:
            lines = late.stderr.decode().splitlines()
            if any(" 0 moves" not in line for line in lines[-10:]):
                raise
            return True, f"after 75 s it had printed {lines[-1]!r} {lines.count(lines[-1])} times"


run(finding)
