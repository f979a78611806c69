"""`restore --drop` erases half of a transaction, exits 0, and the transaction's status stays `committed`.

The restore has closed its names, and has opened `invoices`. A job that rebuilds `prices` drops that closed name, which is allowed. A transaction then writes to both.
The restore renames its own `prices` over the new one. Every other commit that it erases becomes `OutcomeUnknown`.

Promises: P108, that commits erased by `--drop` become `OutcomeUnknown`; P2.

Cause: `put_in_place` in crates/backup/src/backup/restore/publishing.rs marks commits once, after it has closed the names, since "nothing more can commit in what
is replaced". Only a restore without `--drop` checks, by `rename_over_closed`, that the name is still closed. See
restore_without_drop_erases_a_closed_name_that_was_made_again.py.

With CONTROL=1 the job and the transaction come just before the names are closed. Release 0.3.0, which marks after its last rename, says `OutcomeUnknown`.
"""
from _backups import IS_CONTROL, back_up
from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _held_restore import restore_held_at
from _losses import settled_status

NAMES = ("invoices", "prices")


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        shop, session = cluster.client().shop, Session(cluster)
        for name in NAMES:
            shop[name].insert_one({"_id": "backed up"})
        moment = (b"restoreOutcomes",) if IS_CONTROL else (b"renameCollection", b"shop.prices")
        with restore_held_at(cluster, moment, back_up(cluster), "--drop") as restore:
            shop.prices.drop()
            shop.create_collection("prices")
            assert is_applied(session.start(0, "shop", {"insert": "invoices", "documents": [{"_id": "later"}]}))
            assert is_applied(session.numbered(0, "shop", {"insert": "prices", "documents": [{"_id": "later"}], "autocommit": False}))
            assert is_applied(session.end(0, "commit"))
        kept = sum(shop[name].count_documents({"_id": "later"}) for name in NAMES)
        status = settled_status(shop.client, session.lsid, session.number)
        return status == "committed" and kept < 2, f"the restore exited {restore.returncode}; {kept} of the transaction's 2 writes are there, and it is {status}"


run(finding)
