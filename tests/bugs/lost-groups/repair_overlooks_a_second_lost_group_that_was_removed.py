"""Two groups are lost, and the successor of one is removed. Repairing the other then calls half of a transaction `committed`.

A transaction writes to g1 and g2, and a backup is taken. g2 is lost, formed again and removed. Then g1 is lost. `restore --lost-group g1` puts one write back.

Promises: P108, and docs/operate/backups.md: the backup's own transactions are unknown "while `--collection`, or a second lost group, leaves some of its documents out".

Cause: `find_losses` (crates/backup/src/backup/lost_group/mod.rs) takes the lost groups from `listShards`, which leaves out removed ones. So nothing is marked,
and `confirm_repaired` runs. copys_restore_calls_a_removed_groups_lost_transaction_committed.py has the same root.

With CONTROL=1 g2 is not removed. Release 0.3.0 showed it in one run of three.
"""
import contextlib

from bson import Int64

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import Cluster, require, run
from _losses import lose, settled_status

HOMES = {"shipments": "g1", "invoices": "g2"}


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        for name, group in HOMES.items():
            client.freight.create_collection(name)
            client.admin.command("moveCollection", f"freight.{name}", toShard=group)
        session = client.start_session()
        session.with_transaction(lambda it: [client.freight[name].insert_one({"_id": 1}, session=it) for name in HOMES])
        lsid, number = session.session_id, Int64(session._server_session.transaction_id)
        backup = back_up(cluster)
        lose(cluster, client, "g2", stack)
        client.admin.command("moveCollection", "freight.invoices", toShard="g0")
        if not IS_CONTROL:
            client.admin.command("balancerStart")
            require(lambda: client.admin.command("removeShard", "g2")["state"] == "completed", "the removal", 90)
        lose(cluster, client, "g1", stack)
        done = restore(cluster, backup, "--lost-group", "g1")
        assert done.returncode == 0, last_line(done)
        count, status = sum(client.freight[name].count_documents({}) for name in HOMES), settled_status(client, lsid, number)
        return count == 1 and status != "unknown", f"{count} of its 2 writes are back, and it is {status}"


run(finding)
