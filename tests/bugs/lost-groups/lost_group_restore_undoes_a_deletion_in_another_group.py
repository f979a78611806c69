"""`restore --lost-group` exits 0, names nothing, and brings back a pallet that an application deleted while the restore's insert was on its way.

The application writes a lost pallet afresh, at a warehouse in a healthy group, and then deletes every document with that `_id`. Had the
restore come first, that would have deleted the backup's copy too. Had it come last, it would have left the pallet out, and named it. The
insert is held up by a relay, as a slow link, a full gate or an election would hold it.

Promises broken: P177 ("A document that was deleted after you accepted the loss stays deleted"), and the changelog's "undoes no deletion".

Cause: `check_none_deleted` in crates/shard/src/serve/put_back.rs knows only the deletions of the group that inserts. For the other groups,
`find_newcomers` in crates/router/src/write/newcomers.rs finds only what is still live, so an `_id` that came and went there is not seen.

CONTROL=1 gives the pallet another warehouse in the group that was lost.
"""
import contextlib

from _backups import IS_CONTROL, back_up
from _cluster import Cluster, run
from _held_restore import restore_held_at
from _losses import lose
from _outages import one_warehouse_each


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        one_warehouse_each(client, "freight.pallets", groups=2)
        pallets = client.freight.pallets
        pallets.insert_many({"_id": name, "warehouse": 1} for name in ("untouched", "delivered"))
        backup = back_up(cluster)
        lose(cluster, client, "g1", stack)
        with restore_held_at(cluster, [b"unchangedSince"], backup, "--lost-group", "g1") as restore:
            pallets.insert_one({"_id": "delivered", "warehouse": 2 if IS_CONTROL else 0})
            assert pallets.delete_many({"_id": "delivered"}).deleted_count == 1
        assert pallets.find_one({"_id": "untouched"}), restore.output
        is_back = bool(pallets.find_one({"_id": "delivered"}))
    return is_back, f"the restore exits {restore.returncode}, and the deleted pallet {'is back' if is_back else 'stays deleted'}"


run(finding)
