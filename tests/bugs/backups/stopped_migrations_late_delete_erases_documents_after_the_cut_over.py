"""A write that a stopped `migrate` had on its way takes effect after the cut-over, and erases documents from the target.

The applications delete 100 invoices and put them back, or update them. `migrate` carries that as a `delete` or an `update`, which is held up on a slow link.
The operator stops the copy and runs `--cut-over`, as the manual says. That carries the change again, compares both sides, and exits 0.
The applications start on the target, and write there. Then the old command arrives, and all 100 invoices are gone, or unpaid again.
A router that is paused with SIGSTOP just after it has read the `delete`, and continued after a cut-over through another, does the same.

Promises broken: P120, "You can kill it at any time", and "Once it has said that it is done, it changes the target no more" (docs/start/migrating.md); P1.

Cause: each run calls `begin_changes`, to make void whatever an earlier run has left on its way. That voids only commands that carry a permit. The threads
of `Mirrors::start` in crates/backup/src/migrate/mirror.rs never call `join_changes`, so none of their inserts and deletes has one.

With CONTROL=1 the `delete` arrives before the cut-over.
"""
import os
import time

from _cluster import poll, require, run
from _late_messages import Gate, SlowLink
from _streams import IS_CONTROL, Migration, two_clusters

COUNT = 100


def left_after(late, source, target, link):
    old, new, link.gate = source.client()[late].invoices, target.client()[late].invoices, (gate := Gate())
    old.insert_many({"_id": n, "state": "new"} for n in range(COUNT))
    os.mkdir(folder := os.path.join(target.temp, late))
    migration = Migration(source.uri, f"mongodb://{link.address}/", folder)
    with migration.following("--collection", f"{late}.invoices"):
        gate.shut_at(f"\x04{late}\0".encode())
        if late == "deletes":
            old.delete_many({})
        else:
            old.update_many({}, {"$set": {"state": "sent"}})
        require(gate.has_shut.is_set, f"the migration's {late}")
    if late == "deletes":
        old.insert_many({"_id": n, "state": "sent"} for n in range(COUNT))
    link.gate = Gate()  # New connections are not held up.
    if IS_CONTROL:
        gate.open()
        time.sleep(2)
    assert migration.run("--cut-over") == 0, migration.output()
    assert new.update_many({"state": "sent"}, {"$set": {"state": "paid"}}).modified_count == COUNT
    gate.open()
    poll(lambda: new.count_documents({"state": "paid"}) < COUNT, 4)
    return new.count_documents({"state": "paid"})


def finding():
    with two_clusters() as (source, target):
        link = SlowLink(source.port + 10, f"127.0.0.1:{target.port}", Gate())
        left = [left_after(late, source, target, link) for late in ("deletes", "updates")]
        return left != [COUNT] * 2, f"of {COUNT} invoices that were paid after the cut-over, a late delete and replacement leave {left}"


run(finding)
