"""After the upgrade from 0.3.0, a deleted document still holds its unique key, if its text has become too costly to collate. No fault is needed.

Under 0.3.0, a document with 2.3 MB of text is stored in a collection whose unique index has the Swedish collation. This build charges more for such text.
The changelog advises shortening it beforehand, since it "now passes the limit on work (146)". But deleting the document afterwards gives no error, nor does shortening the text.
Its old index entries stay for good. So an insert into the empty collection is refused as a duplicate, and `validate` says that all is well.

Promise broken: P70 (docs/develop/indexes.md), that indexes change atomically with each write, and every plan finds the same matches; and P122.

Cause: `Edit::plan` in crates/shard/src/data/edit.rs takes an old version whose keys cannot be made for one that has no entries, whatever the error but `InternalError`.
That holds only while the price of work never rises, and `CONTRACTION_WORK` in crates/document/src/collation/icu.rs has raised it. Needs WAYBILL_OLD."""
import os

from pymongo.errors import DuplicateKeyError, OperationFailure

from _cluster import run
from _upgrades import old_cluster, stop_and_start

TEXT = "pallet of oranges and tea " * (9_000 if os.environ.get("CONTROL") == "1" else 90_000)


def finding():
    with old_cluster(groups=1, cache_mib=64, election_timeout_ms=3000) as cluster:
        db = cluster.client().freight
        db.create_collection("goods", collation={"locale": "sv"}).create_index("names", unique=True)
        db.goods.insert_one({"_id": 1, "names": ["tea", TEXT]})
        stop_and_start(cluster)
        db = cluster.client().freight
        try:
            assert db.goods.delete_one({"_id": 1}).deleted_count == 1
        except OperationFailure as error:
            assert error.code == 146, error
            return False, "the deletion was refused for its work, as the changelog warns"
        assert db.goods.count_documents({}) == 0
        try:
            db.goods.insert_one({"_id": 2, "names": ["tea"]})
        except DuplicateKeyError:
            return True, f"an insert into the empty collection was a duplicate; valid: {db.command('validate', 'goods')['valid']}"
    return False, "the deleted document's key was free"


run(finding)
