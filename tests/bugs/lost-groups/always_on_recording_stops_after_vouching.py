"""After an operator vouches for a disk, a cluster with `alwaysOn` keeps no usable history until somebody next opens a stream.

A group's machines reboot while one member stays away, and the operator vouches for the other two, as the runbook says. Writes go on. `changeStreamStatus` now says
`recording: false` beside `alwaysOn: true`, for as long as nobody watches. A consumer that starts at a time well after the vouching gets error 286, although
nothing from that time was ever at risk. Only the history from before the vouching is allowed to be gone.

Promise broken: P101, and docs/develop/change-streams.md: "With `alwaysOn`, recording begins at once and never stops."

Cause: `History::load` in crates/shard/src/data/changes/history.rs clears `complete_from` after a vouching. Only `RecordChanges` sets it again, to the time
at which it arrives, and routers send that only when a stream opens or the settings change. A lost group is sent one as it joins; a vouched one is not."""
import contextlib
import os
import time

from _cluster import Cluster, ClusterError, poll, require, run
from _members import await_caught_up, kill, latest
from _streams import IS_CONTROL, drain, outcome


def is_vouched(cluster, node):
    with contextlib.suppress(ClusterError):
        cluster.cli("vouch", node["name"], "--accept-data-loss")
        return True
    return latest(cluster, node)["state"] in ("primary", "backup")


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client, nodes = cluster.client(), cluster.nodes("g0")
        pallets = client.freight.pallets
        client.admin.command("configureChangeStreams", alwaysOn=True)
        pallets.insert_one({"_id": "before"})
        kill(cluster, *nodes)
        for node in nodes[:2]:
            if not IS_CONTROL:
                os.remove(node["mark_file"])
            cluster.cli("start", node["name"])
        for node in () if IS_CONTROL else nodes[:2]:
            require(lambda node=node: is_vouched(cluster, node), "a member to be vouched for")
        await_caught_up(cluster, *nodes[:2])
        pallets.insert_one({"_id": "soon after"})
        is_recording = poll(lambda: client.admin.command("changeStreamStatus")["recording"], 10)
        time.sleep(0.5)
        start = client.freight.command("find", "pallets")["operationTime"]
        pallets.insert_one({"_id": "later"})
        seen = outcome(lambda: [event["documentKey"]["_id"] for event in drain(pallets.watch(start_at_operation_time=start), 2)])
        return seen != ["later"], f"with the group serving again, recording is {is_recording}, and a stream from then gives {str(seen)[:110]}"


run(finding)
