"""A field has a plain index, and a unique one under another name. `collMod` then makes the plain one unique, which is acknowledged.

From then on `waybill backup` exits 1, and `waybill restore` refuses the whole backup, other collections included: "Index already exists
with a different name". The archiver warns of nothing and goes on claiming new times, yet no time after the `collMod` can be restored.
No option of `restore` leaves an index out, so after a disaster that collection's documents cannot be had.
The two steps are those that the refusal of `collMod` suggests before an upgrade is finalised. With CONTROL=1 the `collMod` is left out.

Promises broken: P106 (a restore reproduces a backup), P111 (`--to-time` gives any archived second) and P112 (a disaster loses under 15 s).

Cause: `CollectionEntry::begin_conversion`, in crates/catalog/src/conversion.rs, does not ask `find_equivalent`, so the collection ends
with two indexes that differ only in their names. A restore makes them by `begin_indexes`, which refuses the second.
0.3.0 does not have it: it built the unique copy as a new index, and so refused the `collMod`."""
import os

from pymongo.errors import OperationFailure

from _backups import IS_CONTROL, Archiver, cluster_time, last_line, restore, spelled, waybill
from _cluster import Cluster, run


def convert(invoices):
    try:
        for change in ("prepareUnique", "unique"):
            invoices.database.command("collMod", invoices.name, index={"name": "number_1", change: True})
        return "acknowledged"
    except OperationFailure as error:
        return f"refused ({error.code})"


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, cluster.client() as client, Archiver(cluster) as archiver:
        invoices = client.freight.invoices
        invoices.create_index("number")
        invoices.create_index("number", unique=True, name="one_of_each")
        answer = "left out" if IS_CONTROL else convert(invoices)
        invoices.insert_many({"number": number} for number in range(10))
        moment = cluster_time(client)
        archiver.await_time(moment)
        archiver.stop()
        backup = waybill("backup", "--uri", cluster.uri, "--out", os.path.join(cluster.temp, "backup"))
        client.drop_database("freight")
        restored = restore(cluster, archiver.folder, "--to-time", spelled(moment))
        count = invoices.count_documents({})
        line = f"collMod was {answer}; a backup exits {backup.returncode}; the archive gives back {count} of 10: {last_line(restored)[-110:]}"
        return backup.returncode != 0 or restored.returncode != 0 or count != 10, line


run(finding)
