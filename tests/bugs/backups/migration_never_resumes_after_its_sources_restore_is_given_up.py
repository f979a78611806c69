"""A migration closes a collection of its target for good, and never resumes, if a restore in its source was given up.

A migration follows one Waybill cluster into another. A `restore --drop` in the source is killed among its renames. The operator gives the restore
up as the manual says, with `restoring: "off"`. The source serves again. But the target's collection now fails with error 117, "is being restored", though no restore
ever ran there, and so does every later run. Towards MongoDB, even a restore that succeeds can end a migration, with "unknown field" (40415); that one resumes.

Promises: P120, that the same `--state` resumes; P119.

Cause: `Selection::list` (crates/backup/src/migrate/survey.rs) takes `restoring` for an option to carry, and `change_options` (schema.rs) has no default to take it away by.

With CONTROL=1 the restore is finished instead. Release 0.3.0 has it too.
"""
from _backups import back_up, restore
from _cluster import poll, run
from _held_restore import kill, restore_held_at
from _streams import IS_CONTROL, Migration, two_clusters


def finding():
    with two_clusters() as (source, target):
        shop, migration = source.client().shop, Migration(source.uri, target.uri, target.temp)
        for name in ("invoices", "prices"):
            shop[name].insert_one({})
        folder = back_up(source)
        with migration.following() as process, restore_held_at(source, (b"renameCollection", b"shop.prices"), folder, "--drop") as first:
            kill(first)
            poll(lambda: process.poll() is not None, 3)
        if IS_CONTROL:
            assert restore(source, folder, "--drop").returncode == 0
        else:
            shop.command("collMod", "prices", restoring="off")
            shop.client.drop_database("waybill_unfinished_restore")
        shop.prices.insert_one({})
        if migration.is_stuck():
            return True, f"three runs in a row failed: {migration.last_words()}"
        count = target.client().shop.prices.count_documents({})
        return count != 2, f"the migration resumed, and the target has {count} of 2 prices"


run(finding)
