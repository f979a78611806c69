"""`restore --drop` erases half of a transaction to make room for a view, exits 0, and the transaction's status stays `committed`.

In the backup `prices` is a view, and it has since become a collection that a job rebuilds. The restore has closed that name, and has marked the commits that it
erases. The job drops `prices`, and in one transaction writes to it and to `runs`, which the backup lacks. The restore drops the new collection, and makes its view.

Promises: P108, that commits erased by `--drop` become `OutcomeUnknown`; P2; "If one is dropped and made again meanwhile, the restore stops" (docs/operate/backups.md).

Cause: `put_in_place` in crates/backup/src/backup/restore/publishing.rs replaces only closed names with collections, but for a view it drops whatever has the name.
See restore_drop_erases_a_commit_and_calls_it_committed.py.

With CONTROL=1 the job runs just before the names are closed. Release 0.3.0, which marks after its last rename, cannot be held at this point.
"""
from _backups import IS_CONTROL, back_up
from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _held_restore import restore_held_at
from _losses import settled_status


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        shop, session = cluster.client().shop, Session(cluster)
        shop.invoices.insert_one({})
        shop.command("create", "prices", viewOn="invoices")
        folder = back_up(cluster)
        shop.prices.drop()
        for name in ("prices", "runs"):
            shop.create_collection(name)
        with restore_held_at(cluster, (b"restoreOutcomes" if IS_CONTROL else b"opening",), folder, "--drop") as restore:
            shop.prices.drop()
            shop.create_collection("prices")
            assert is_applied(session.start(0, "shop", {"insert": "runs", "documents": [{"_id": "later"}]}))
            assert is_applied(session.numbered(0, "shop", {"insert": "prices", "documents": [{"_id": "later"}], "autocommit": False}))
            assert is_applied(session.end(0, "commit"))
        kept = sum(shop[name].count_documents({"_id": "later"}) for name in ("prices", "runs"))
        status = settled_status(shop.client, session.lsid, session.number)
        return status == "committed" and kept < 2, f"the restore exited {restore.returncode}; {kept} of the transaction's 2 writes are there, and it is {status}"


run(finding)
