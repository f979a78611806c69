"""A retryable write is acknowledged while the other groups are down, so that too few of its session's seats hear of it. Its group then loses all
its disks, and has that loss accepted. The write's status is `aborted`, where it should be unknown. Its document went with the group.

This breaks docs/reference/guarantees.md, by which the status of an ID that may have committed only in a lost group fails with `OutcomeUnknown`.

Cause: the numbers that may precede a loss are gathered from the seats and the groups that are left (`record_old_numbers` in the router), and
none of those has heard of this one."""
import contextlib
import os
import signal

from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _losses import lose, settled_status
from _members import kill
from _outages import one_warehouse_each, through

GROUPS = 3


def finding():
    with Cluster(groups=GROUPS, cache_mib=128) as cluster, contextlib.ExitStack() as stack:
        client = through(cluster, 1)
        one_warehouse_each(client, "freight.pallets", GROUPS)
        session = Session(cluster)
        session.gossip = {"$clusterTime": client.freight.command("find", "pallets")["$clusterTime"]}
        client.freight.pallets.insert_one({"warehouse": 2})
        absent = [node for group in ("catalog", "g0", "g1") for node in cluster.nodes(group)]
        for node in absent:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            reply = session.numbered(1, "freight", {"insert": "pallets", "documents": [{"warehouse": 2}]})
        finally:
            kill(cluster, *absent)
        assert is_applied(reply), reply
        for node in absent:
            cluster.cli("start", node["name"])
        client.freight.pallets.count_documents({})
        lose(cluster, client, "g2", stack)
        status = settled_status(client, session.lsid, session.number)
        return status == "aborted", f"the status of the acknowledged write is {status}"


run(finding)
