"""`restore --drop` erases half of a transaction in a collection that it had listed as a view, exits 0, and the transaction's status stays `committed`.

In the backup `prices` is a collection, and it has since become a view. The restore's `drop` of that view is held up, as by a pause or a slow link. Meanwhile a job makes `prices` a collection again,
and in one transaction writes to it and to `runs`. The `drop` then lands. This is restored_view_erases_a_commit_and_calls_it_committed.py the other way round.

Promises: P108, that commits erased by `--drop` become `OutcomeUnknown`; P2.

Cause: `drop_if_view` (crates/backup/src/definition.rs) lists the name, and then drops it with no condition. `put_in_place` has seen only a view and its own placeholder, so it marks nothing.

With CONTROL=1 the job runs before the restore lists the names. Release 0.3.0 calls the outcome unknown.
"""
from _backups import IS_CONTROL, back_up
from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _held_restore import restore_held_at
from _losses import settled_status


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        shop, session = cluster.client().shop, Session(cluster)
        shop.prices.insert_one({})
        folder = back_up(cluster)
        shop.prices.drop()
        shop.create_collection("runs")
        shop.command("create", "prices", viewOn="runs")
        with restore_held_at(cluster, (b"restoreOutcomes",) if IS_CONTROL else (b"\x02drop\0\x07\0\0\0prices\0",), folder, "--drop") as restore:
            shop.prices.drop()
            shop.create_collection("prices")
            assert is_applied(session.start(0, "shop", {"insert": "runs", "documents": [{"_id": "later"}]}))
            assert is_applied(session.numbered(0, "shop", {"insert": "prices", "documents": [{"_id": "later"}], "autocommit": False}))
            assert is_applied(session.end(0, "commit"))
        kept = sum(shop[name].count_documents({"_id": "later"}) for name in ("prices", "runs"))
        status = settled_status(shop.client, session.lsid, session.number)
        return status == "committed" and kept < 2, f"the restore exited {restore.returncode}; {kept} of the transaction's 2 writes are there, and it is {status}"


run(finding)
