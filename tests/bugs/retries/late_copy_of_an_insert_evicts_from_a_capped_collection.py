"""A late copy of an insert that was acknowledged long before deletes documents from a capped collection, though it inserts nothing.

A log of 100 entries is well within its cap, and its last insert has been acknowledged. Updates then take it past the cap, which the manual allows:
nothing goes until the next insert. A delayed copy of that last retryable insert arrives. It is answered from its receipt, and evicts most entries.
In the control no copy arrives. The next real insert would evict the same entries, unless the cap were raised first.

Promise broken: P32 (docs/reference/guarantees.md), that a statement is applied once, however often it is sent and however late a copy comes.
docs/reference/compatibility.md adds that an insert which does not take effect removes nothing.

Cause: `run_alone` in crates/shard/src/serve/write.rs sets `must_trim` for every replayed insert, in case an earlier primary had not finished
making its room. The receipt does not say whether that was so."""
import os

from bson import Int64

from _cluster import Cluster, run

IS_CONTROL = os.environ.get("CONTROL") == "1"


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        writer, log = cluster.client(), cluster.client().freight.create_collection("log", capped=True, size=16384)
        log.insert_many({"_id": number} for number in range(99))
        insert = {"insert": "log", "documents": [{"_id": 99}], "txnNumber": Int64(1)}
        with writer.start_session() as session:
            assert writer.freight.command(dict(insert), session=session)["n"] == 1
            log.update_many({}, {"$set": {"note": "x" * 1000}})
            assert log.count_documents({}) == 100
            if not IS_CONTROL:
                assert writer.freight.command(dict(insert), session=session)["n"] == 1
        left = log.count_documents({})
        return left != 100, f"{left} of 100 entries are left, with no new insert"


run(finding)
