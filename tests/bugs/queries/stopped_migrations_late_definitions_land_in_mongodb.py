"""A stopped `migrate`'s change to an index, an option or a view takes effect in MongoDB after the cut-over.

The applications drop a unique index, relax a validator or drop a view. The migration's copy of that command is held up on a slow link, and the operator stops
the run. The applications undo their change, and `--cut-over` exits 0 with both sides alike. Then the old command arrives, and changes the target.

Promises broken: P120, "You can kill it at any time", and "Once it has said that it is done, it changes the target no more" (docs/start/migrating.md).

Cause: MongoDB runs none of these in a transaction, and has no condition that could make them void (crates/backup/src/client.rs).

With CONTROL=1 each command arrives before the cut-over.
"""
import os

from _cluster import Cluster, poll, require, run
from _late_messages import Gate, SlowLink
from _streams import IS_CONTROL, Migration, Mongod

# For each: how it is made, how it is changed, the command that carries the change, and whether it is as it was made.
CASES = {
    "index": (
        lambda db: db.invoices.create_index("number", unique=True),
        lambda db: db.invoices.drop_index("number_1"),
        b"\x02dropIndexes\0",
        lambda db: "number_1" in db.invoices.index_information(),
    ),
    "option": (
        lambda db: db.command("collMod", "invoices", validator={"number": {"$gt": 0}}, validationLevel="strict"),
        lambda db: db.command("collMod", "invoices", validationLevel="off"),
        b"\x02collMod\0",
        lambda db: db.invoices.options().get("validationLevel") != "off",
    ),
    "view": (
        lambda db: db.command("create", "unpaid", viewOn="invoices", pipeline=[]),
        lambda db: db.unpaid.drop(),
        b"\x02drop\0",
        lambda db: "unpaid" in db.list_collection_names(),
    ),
}


def lands_late(case, source, target, link):
    make, change, command, is_as_made = CASES[case]
    old, new, link.gate = source.client()[case], target.client()[case], (gate := Gate())
    old.invoices.insert_one({"number": 1})
    make(old)
    os.mkdir(folder := os.path.join(source.temp, case))
    migration = Migration(source.uri, f"mongodb://{link.address}/?directConnection=true", folder)
    with migration.following("--collection", f"{case}.*"):
        pass
    gate.shut_at(command)
    change(old)
    with migration.started():  # A run compares definitions as it starts, and then only every 30 s.
        require(gate.has_shut.is_set, f"the migration's change to the {case}")
    link.gate = Gate()  # New connections are not held up.
    make(old)
    if IS_CONTROL:
        gate.open()
        require(lambda: not is_as_made(new), "the command to arrive")
    with migration.started("--cut-over") as process:
        poll(lambda: process.poll() is not None, 30)
    if process.returncode != 0:  # It may refuse, or wait, while the stopped run has a connection open.
        assert not IS_CONTROL, migration.output()
        gate.open()
        return False
    assert is_as_made(new), migration.output()
    gate.open()
    return poll(lambda: not is_as_made(new), 3)


def finding():
    with Cluster(groups=1, cache_mib=64) as source, Mongod() as target:
        link = SlowLink(source.port + 10, f"127.0.0.1:{target.port}", Gate())
        changed = [case for case in CASES if lands_late(case, source, target, link)]
        return bool(changed), f"changed in the target after a cut-over that exited 0: {', '.join(changed) or 'nothing'}"


run(finding)
