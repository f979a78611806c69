"""A write that a stopped `migrate` had on its way takes effect after the cut-over, and erases documents from the target.

The applications' last update touches 100 invoices. `migrate` carries it as a `delete` and then an `insert`. The `delete` is held up on a slow link.
The operator stops the copy and runs `--cut-over`, as the manual says. That carries the update again, compares both sides, and exits 0.
The applications start on the target, and write there. Then the old `delete` arrives, and all 100 invoices are gone.
A router that is paused with SIGSTOP just after it has read the `delete`, and continued after a cut-over through another, does the same.

Promises broken: P120, "You can kill it at any time", and "Once it has said that it is done, it changes the target no more" (docs/migrating.md); P1.

Cause: each run calls `begin_changes`, to make void whatever an earlier run has left on its way. That voids only commands that carry a permit. The threads
of `Mirrors::start` in crates/backup/src/migrate/mirror.rs never call `join_changes`, so none of their inserts and deletes has one.

With CONTROL=1 the `delete` arrives before the cut-over.
"""
import time

from _cluster import poll, require, run
from _late_messages import Gate, SlowLink
from _streams import IS_CONTROL, Migration, two_clusters

COUNT = 100


def finding():
    with two_clusters() as (source, target):
        old, new, gate = source.client().shop.invoices, target.client().shop.invoices, Gate()
        old.insert_many({"_id": n, "state": "new"} for n in range(COUNT))
        link = SlowLink(source.port + 10, f"127.0.0.1:{target.port}", gate)
        migration = Migration(source.uri, f"mongodb://{link.address}/", target.temp)
        with migration.following():
            gate.shut_at(b"deletes")
            old.update_many({}, {"$set": {"state": "sent"}})
            require(gate.has_shut.is_set, "the migration's delete")
        link.gate = Gate()  # New connections are not held up.
        if IS_CONTROL:
            gate.open()
            time.sleep(2)
        assert migration.run("--cut-over") == 0, migration.output()
        assert new.update_many({"state": "sent"}, {"$set": {"state": "paid"}}).modified_count == COUNT
        gate.open()
        poll(lambda: new.count_documents({}) < COUNT, 4)
        left = new.count_documents({"state": "paid"})
        return left != COUNT, f"the cut-over exited 0, and {COUNT} invoices were then paid in the target; it now has {left}"


run(finding)
