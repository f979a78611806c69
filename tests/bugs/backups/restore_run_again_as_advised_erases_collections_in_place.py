"""A restore that is run again, as its own error advises, erases what applications have written to all the collections that it had put in place.

A restore into an empty cluster has opened `invoices`, and applications write there. A job rebuilds the last collection, `prices`, by dropping it and writing to it.
The restore exits 1: "run it again to finish it: ... shop.prices has been made again meanwhile; --drop replaces it". Run again with `--drop`, it starts afresh,
replaces `invoices` too, and exits 0. Without `--drop` it cannot go on at all, even once `prices` has been dropped. If any later name is still closed, it
stops instead, and says to drop that one collection.

Promises: P106, and "A collection that is already in place belongs to the applications: all that they have done to it is kept" (docs/operate/backups.md); P1.

Cause: `count_opened` in crates/backup/src/backup/restore/opening.rs takes "none of the remaining names is closed" for an operator who has given the restore up.
The error of `rename_over_closed` (crates/router/src/ddl/rename.rs) leaves just that state at the last name, and offers `--drop` as if it touched only that name.

With CONTROL=1 the backup has a third collection, which is still closed. Release 0.3.0 keeps the invoice, but erases `prices` in its first run.
"""
from _backups import IS_CONTROL, back_up, restore
from _cluster import Cluster, run
from _held_restore import restore_held_at


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        shop = cluster.client().shop
        for name in ["invoices", "prices"] + ["stock"] * IS_CONTROL:
            shop[name].insert_one({"_id": "backed up"})
        folder = back_up(cluster)
        shop.client.drop_database("shop")
        with restore_held_at(cluster, (b"renameCollection", b"shop.prices"), folder) as first:
            shop.invoices.insert_one({"_id": "written"})
            shop.prices.drop()
            shop.prices.insert_one({"_id": "rebuilt"})
        advice = first.output.strip().splitlines()[-1]
        if first.returncode == 0 or "--drop" not in advice or "erase" in advice:
            return not shop.invoices.find_one("written"), f"the restore said: {advice}"
        code, ids = restore(cluster, folder, "--drop").returncode, sorted(shop.invoices.distinct("_id"))
        return "written" not in ids, f"told '{advice.split(': ')[-1]}', the next run exited {code}, and shop.invoices has {ids}"


run(finding)
