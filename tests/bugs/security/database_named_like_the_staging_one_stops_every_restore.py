"""A user without the role `restore` inserts one document into `WAYBILL_UNFINISHED_RESTORE`, and that cluster can no longer be restored.

Backups go on succeeding. A `restore --drop` fails as UNFINISHED, with an error that names that database. A restore into an empty cluster
works today, and is here to guard a fix.

Promises broken: the changelog's "writing to `waybill_unfinished_restore` need[s] the role `restore`", and "A user cannot go beyond their roles".

Cause: `has_on_data` in crates/wire/src/access/rights.rs compares the name exactly, but `admit_import` in crates/router/src/ddl/names.rs
refuses the restore's staging database beside one that differs only in case. CONTROL=1 gives the database another name.
"""
import os

from _backups import IS_CONTROL, last_line, waybill
from _cluster import run
from _logins import GuardedCluster, attempt


def finding():
    with GuardedCluster(cache_mib=64) as cluster, GuardedCluster(cache_mib=64, port_offset=50) as empty:
        cluster.root.freight.pallets.insert_one({})
        user = cluster.user("app", "readWriteAnyDatabase@admin")
        attempt(lambda: user["SCRATCH" if IS_CONTROL else "WAYBILL_UNFINISHED_RESTORE"].notes.insert_one({}))
        backup = os.path.join(cluster.temp, "backup")
        taken = waybill("backup", "--uri", cluster.address_of("admin"), "--out", backup)
        assert taken.returncode == 0, taken.stdout
        same, new = (waybill("restore", "--uri", it.address_of("admin"), "--from", backup, "--drop") for it in (cluster, empty))
        writes = not isinstance(attempt(lambda: cluster.root.freight.pallets.insert_one({})), Exception)
    return bool(same.returncode or new.returncode), (f"the restore exits {same.returncode} in the same cluster, which {'takes' if writes else 'refuses'} writes, "
                                                     f"and {new.returncode} in an empty one: {last_line(new if new.returncode else same)}")


run(finding)
