"""A second `restore --lost-group` leaves out a lost document that has come into doubt since the first, says nothing of it, and exits 0.

The first run refuses a pallet, since a newer one has taken its unique key, and the manual says to resolve that and run it again. The operator does. Meanwhile an application has
used the pallet's `_id` in another warehouse. The second run exits 0, which says that the pallet is back. It is not, and no later run tries again.

Promise broken: docs/operate/backups.md: "Each document in doubt is named and left out, and the command exits 1".

Cause: `put_back` in crates/backup/src/backup/lost_group/mod.rs drops `InDoubt` and leaves the naming to `name_doubts`, which the first run's mark `named_BACKUP` turns off."""
import contextlib

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import Cluster, run
from _losses import lose
from _outages import one_warehouse_each


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        one_warehouse_each(client, "freight.pallets", groups=2)
        pallets, lost = client.freight.pallets, {"_id": 1, "warehouse": 1, "bay": 7}
        pallets.create_index(["warehouse", "bay"], unique=True)
        pallets.insert_one(lost)
        backup = back_up(cluster)
        lose(cluster, client, "g1", stack)
        pallets.insert_one({**lost, "_id": 2})
        first = restore(cluster, backup, "--lost-group", "g1")
        assert first.returncode == 1, last_line(first)
        pallets.update_one({"_id": 2, "warehouse": 1}, {"$set": {"bay": 8}})
        if not IS_CONTROL:
            pallets.insert_one({"_id": 1, "warehouse": 0, "bay": 3})
        done = restore(cluster, backup, "--lost-group", "g1")
        is_back, is_named = bool(pallets.find_one(lost)), "_id 1" in done.stdout
        return not (is_back or is_named), f"the second run exits {done.returncode}; the pallet is back: {is_back}, or named: {is_named}"


run(finding)
