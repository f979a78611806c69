"""During a successful `restore --drop`, a view that has been given another collation since the backup answers with no documents, and no error.

Its collection is closed, so a read should fail with error 117, as it does just before and just after. A restore that is killed there leaves it so.
This is restore_drop_shows_a_redefined_view_empty.py, for a view that `collMod` cannot redefine.

Promise: P107, and "Reading ... a closed name fails with error 117" (docs/operate/backups.md).

Cause: when `try_redefine_view` declines, `put_in_place` in crates/backup/src/backup/restore/publishing.rs still drops the view and then creates it.

With CONTROL=1 only the view's query has changed. Release 0.3.0 has it too.
"""
from pymongo.errors import OperationFailure

from _backups import IS_CONTROL, back_up
from _cluster import Cluster, run
from _held_restore import restore_held_at


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        shop = cluster.client().shop
        shop.invoices.insert_one({"state": "open"})
        shop.create_collection("unpaid", viewOn="invoices", pipeline=[])
        folder, options = back_up(cluster), {} if IS_CONTROL else {"collation": {"locale": "en", "strength": 2}}
        shop.unpaid.drop()
        shop.create_collection("unpaid", viewOn="invoices", pipeline=[{"$match": {"state": "open"}}], **options)
        with restore_held_at(cluster, (b"viewOn", b"unpaid"), folder, "--drop") as restore:
            try:
                seen = len(list(shop.unpaid.find()))
            except OperationFailure as error:
                seen = f"error {error.code}"
        assert restore.returncode == 0 and shop.unpaid.find_one()
        return seen == 0, f"the view has a document before and after the restore; during it, it gave {seen}"


run(finding)
