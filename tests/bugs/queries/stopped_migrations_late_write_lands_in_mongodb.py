"""A command that a stopped `migrate` had on its way to MongoDB takes effect after the cut-over, and erases documents there.

The applications' last change reaches the target as an `update`, as a `delete`, or, if it replaced the collection, as a `drop` and a new copy. The first of
those, or its commit, is held up on a slow link. The operator stops the copy. The applications put back what they deleted, and the operator runs `--cut-over`, which exits 0. Then the old command arrives.

Promises broken: P120, "You can kill it at any time", and "Once it has said that it is done, it changes the target no more" (docs/start/migrating.md).

Cause: MongoDB has no permits, so nothing made an earlier run's commands void (crates/backup/src/client.rs).

With CONTROL=1 the command arrives before the cut-over.
"""
import os
import time

from _cluster import Cluster, poll, require, run
from _late_messages import Gate, SlowLink
from _streams import IS_CONTROL, Migration, Mongod

COUNT = 100


def left_after(late, source, target, link):
    old, new, link.gate = source.client()[late].invoices, target.client()[late].invoices, (gate := Gate())
    old.insert_many({"_id": n} for n in range(COUNT))
    os.mkdir(folder := os.path.join(source.temp, late))
    migration = Migration(source.uri, f"mongodb://{link.address}/?directConnection=true", folder)
    with migration.following("--collection", f"{late}.invoices"):
        gate.shut_at({"deleted": b"deletes\0", "replaced": b"updates\0", "committed": b"commitTransaction\0", "dropped": b"\x02drop\0"}[late])
        if late == "dropped":
            old.aggregate([{"$set": {"state": "sent"}}, {"$out": "invoices"}])
        elif late == "deleted":
            old.delete_many({})
        else:
            old.update_many({}, {"$set": {"state": "sent"}})
        # A build that uses no transactions sends no commit.
        require(lambda: gate.has_shut.is_set() or late == "committed" and new.find_one({"state": "sent"}), "the migration's command")
    if late == "deleted":
        old.insert_many({"_id": n, "state": "sent"} for n in range(COUNT))
    link.gate = Gate()  # New connections are not held up.
    if IS_CONTROL:
        gate.open()
        time.sleep(2)
    assert migration.run("--cut-over") == 0, migration.output()
    assert new.update_many({"state": "sent"}, {"$set": {"state": "paid"}}).modified_count == COUNT
    gate.open()
    poll(lambda: new.count_documents({"state": "paid"}) < COUNT, 2)
    return new.count_documents({"state": "paid"})


def finding():
    with Cluster(groups=1, cache_mib=64) as source, Mongod() as target:
        link = SlowLink(source.port + 10, f"127.0.0.1:{target.port}", Gate())
        left = [left_after(late, source, target, link) for late in ("deleted", "replaced", "committed", "dropped")]
        return left != [COUNT] * 4, f"of {COUNT} invoices that were paid after the cut-over, a late delete, replacement, commit and drop leave {left}"


run(finding)
