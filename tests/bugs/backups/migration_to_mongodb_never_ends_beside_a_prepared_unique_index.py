"""A migration to MongoDB passes `--check`, and can never be cut over, if an index has `prepareUnique` and its old duplicates are still there.

That is the state for which `prepareUnique` exists. Every cut-over exits 1 with "the target refuses 1 documents ... E11000".

Promise: P119, that documents and indexes are carried either way, and that `--check` lists what cannot be (docs/start/migrating.md).

Cause: `align_one` in crates/backup/src/migrate/schema.rs makes the index with `prepareUnique` before the copy, so each old duplicate is a new one to the target.
Into Waybill the copy's inserts are excused from that rule. It could be set at the cut-over, as expiry is.

With CONTROL=1 the index lacks `prepareUnique`.
"""
from _cluster import Cluster, run
from _streams import IS_CONTROL, Migration, Mongod


def finding():
    with Cluster(groups=1) as source, Mongod() as target:
        shop = source.client().shop
        shop.invoices.insert_many({"number": n} for n in (1, 1, 2))
        shop.invoices.create_index("number")
        if not IS_CONTROL:
            shop.command("collMod", "invoices", index={"name": "number_1", "prepareUnique": True})
        migration = Migration(source.uri, target.uri, source.temp)
        if migration.run("--check") != 0:
            return False, "--check lists it"
        if migration.is_stuck():
            return True, f"--check passed; the last cut-over said: {migration.last_words()}"
        is_prepared = target.client().shop.invoices.index_information()["number_1"].get("prepareUnique", False)
        return is_prepared == IS_CONTROL, f"it was cut over, and the target's index has prepareUnique: {is_prepared}"


run(finding)
