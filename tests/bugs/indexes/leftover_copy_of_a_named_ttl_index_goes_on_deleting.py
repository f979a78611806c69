"""A copy that release 0.3.0 left of a TTL index goes on deleting, if the index had a name of its own and has been dropped.

On 0.3.0 a `collMod` to unique that passes its `maxTimeMS` swaps the names, and leaves `ttl.conversion`, which is not unique. The user drops `ttl`. After the
upgrade, or a restore into this build, documents are still deleted. The control gives the index its default name, `at_1`.

WAYBILL_OLD names the old build, which then leaves the copy. Without it the copy is made by `createIndexes`, as a restore makes it.

Promises broken: P77, and docs/develop/indexes.md, that a copy named `NAME.conversion` which 0.3.0 left expires nothing.

Cause: `is_stray_spare` in crates/document/src/index/spec.rs knows a copy that is not unique only by the default name."""
from _cluster import Cluster, require, run
from _plans import HOUR, IS_CONTROL, ago, indexes, is_refused, lost_to_expiry
from _upgrades import OLD, old_cluster, stop_and_start

NAME = "at_1" if IS_CONTROL else "ttl"


def finding():
    with (old_cluster if OLD else Cluster)(groups=1, cache_mib=64) as cluster:
        scans = cluster.client().freight.scans
        index = {"key": {"at": 1}, "name": NAME if OLD else f"{NAME}.conversion", "expireAfterSeconds": HOUR}
        permit = {} if OLD else {"permit": scans.database.command("getPermit")["permit"]}
        scans.database.command("createIndexes", "scans", indexes=[index], **permit)
        if OLD:
            scans.insert_many({"_id": number, "at": ago(-number)} for number in range(50_000))
            assert is_refused(lambda: scans.database.command("collMod", "scans", index={"name": NAME, "unique": True}, maxTimeMS=50))
            require(lambda: indexes(scans)[NAME].get("unique"), "the names to be swapped")
            scans.drop_index(NAME)
            stop_and_start(cluster)
            cluster.cli("finalize")
        assert list(indexes(scans)) == [f"{NAME}.conversion"]
        lost = lost_to_expiry(scans)
        return lost > 0, f"with only {list(indexes(scans))} left, {lost} of 100 documents were deleted"


run(finding)
