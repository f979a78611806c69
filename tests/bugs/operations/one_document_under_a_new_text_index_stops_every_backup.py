"""A collection has a text index on `note`, and one document's `note` is `{language: "pl", text: ...}`. The insert is acknowledged, as in MongoDB.

From then on `waybill backup` exits 1, and `waybill restore` refuses the whole backup: "language override unsupported". The archiver warns
of nothing and goes on claiming new times, yet none can be restored while that document is in it. No option of `restore` leaves out
an index or a document, so after a disaster that collection cannot be had. With CONTROL=1 the language is "fr", which text search knows.

Promises broken: P106 (a restore reproduces a backup), P111 (`--to-time` gives any archived second) and P112 (a disaster loses under 15 s).

Cause: a new text index has `KeyVersion::Second`, which does not read the language of a subdocument that has nothing indexed. A backup has
the index as it is listed, without its version. So `Rules::of`, in crates/backup/src/backup/rehearsal.rs, parses it as `First` and judges
every document by the old rules, though the restored index would be `Second`. For the same reason it cannot foresee what `Second` refuses.
0.3.0 does not have it, since it refused the insert."""
import os

from pymongo.errors import WriteError

from _backups import IS_CONTROL, Archiver, cluster_time, last_line, restore, spelled, waybill
from _cluster import Cluster, run


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, cluster.client() as client, Archiver(cluster) as archiver:
        claims = client.freight.claims
        claims.create_index([("note", "text")])
        claims.insert_many({"_id": number, "note": "a wet crate"} for number in range(9))
        try:
            claims.insert_one({"_id": 9, "note": {"language": "fr" if IS_CONTROL else "pl", "text": "mokra skrzynia"}})
        except WriteError as error:
            return False, f"the document is refused ({error.code})"
        moment = cluster_time(client)
        archiver.await_time(moment)
        archiver.stop()
        backup = waybill("backup", "--uri", cluster.uri, "--out", os.path.join(cluster.temp, "backup"))
        client.drop_database("freight")
        restored = restore(cluster, archiver.folder, "--to-time", spelled(moment))
        count = claims.count_documents({})
        line = f"a backup exits {backup.returncode}; the archive gives back {count} of 10: {last_line(restored)[-130:]}"
        return backup.returncode != 0 or restored.returncode != 0 or count != 10, line


run(finding)
