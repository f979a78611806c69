"""A large insert that passes its `maxTimeMS` leaves a capped collection at nearly twice its cap, until some later insert.

The document is stored with the first slice of its evictions. The rest end with the request, and nothing resumes them. The control has no time limit.

Promise broken: P92, that a capped collection keeps its cap, but for updates and `collMod`. docs/reference/compatibility.md admits only that the document may be stored before the others have gone.

Cause: `must_trim`, which `trim` in crates/shard/src/serve/write.rs goes by, belongs to the request and not to the collection."""
import contextlib

from pymongo.errors import ExecutionTimeout

from _capped import ENTRY_BYTES, as_large_as, full_log
from _cluster import Cluster, poll, require, run
from _plans import IS_CONTROL

ENTRIES = 100_000


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        log, cap = full_log(cluster.client(), ENTRIES), ENTRIES * ENTRY_BYTES

        def size():
            return next(log.aggregate([{"$group": {"_id": None, "bytes": {"$sum": {"$bsonSize": "$$ROOT"}}}}]))["bytes"]

        with contextlib.suppress(ExecutionTimeout):
            log.database.command("insert", log.name, documents=[as_large_as(ENTRIES - 100, "report")], maxTimeMS=0 if IS_CONTROL else 100)
        require(lambda: log.find_one("report"), "the insert to take effect")
        poll(lambda: size() <= cap, 10, every_s=1)
        return size() > cap, f"the collection holds {size()} bytes, and its cap is {cap}"


run(finding)
