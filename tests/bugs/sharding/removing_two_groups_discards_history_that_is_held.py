"""Removing two groups discards history that a named consumer holds, though no group had reached `retentionMiB`.

`retentionMiB` is 16, "for each group". g1 and g2 each have 10 MiB of changes, all held by the consumer "billing", whose token works. The operator removes both groups.
Both removals complete with no warning, and the token now gets error 286. Nothing was written meanwhile, and every disk has plenty of room.

Promises broken: P96, that a token works through removed groups; P101, that a named consumer's history lasts. docs/develop/change-streams.md says that the catalog's nodes
"keep the history of groups that are removed, and a removal waits for that room". It does not say that all removed groups share one group's limit.

Cause: `note_adopted` in crates/shard/src/data/changes/history.rs counts every removed group's rows against the catalog's own limit, and `trim` then lets go of held ones."""
import os
import time

from _cluster import Cluster, require, run
from _outages import one_warehouse_each
from _streams import IS_CONTROL, drain, outcome


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster:
        client = cluster.client()
        scans = client.freight.scans
        one_warehouse_each(client, scans.full_name)
        client.admin.command("configureChangeStreams", retentionMiB=16)
        token = client.admin.command("holdChanges", "billing")["resumeToken"]
        for warehouse in (1, 2) * 40:
            scans.insert_one({"warehouse": warehouse, "image": os.urandom(256 << 10)})

        def count_events():
            return len(drain(scans.watch([{"$project": {"documentKey": 1}}], resume_after=token), 2))

        assert count_events() == 80
        client.admin.command("balancerStart")
        groups = ["g1"] if IS_CONTROL else ["g1", "g2"]
        require(lambda: {client.admin.command("removeShard", group)["state"] for group in groups} == {"completed"}, "the removals", 120)
        time.sleep(1)
        after = outcome(count_events)
        return after != 80, f"the held token gave 80 events before the removal of {groups}, and afterwards {str(after)[:110]}"


run(finding)
