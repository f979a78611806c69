"""A `createIndexes` is told that it failed, though its TTL index was built and lives on.

Its router is paused once the build is recorded. Meanwhile the collection is renamed to another database, which finishes the build,
and `$out` replaces it there, copying the index. The router wakes, finds its collection gone, and answers `IndexBuildAborted`.
Success would be true, and so would an unknown outcome.

Cause: `may_have_heir` (crates/router/src/ddl/indexes.rs) looks only in the database that the command named."""
from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _late_messages import Background, SlowRouter, until
from _outages import paused

HOST_UNREACHABLE = 6


def finding():
    with Cluster(groups=1, cache_mib=128) as cluster, SlowRouter(cluster) as slow:
        client = cluster.client()
        client.freight.invoices.insert_one({"_id": 0})
        slow.gate.shut_at(b"building\0\1")
        building = Background(lambda: slow.client.freight.invoices.create_index("issued", expireAfterSeconds=86400))
        if not slow.gate.wait_until_shut(building):
            raise RuntimeError("createIndexes was not held up")
        with paused([slow.process.pid]):
            slow.gate.open()
            until(lambda: "issued_1" in client.freight.invoices.index_information(), 20, "the index was not built")
            client.admin.command("renameCollection", "freight.invoices", to="archive.invoices")
            client.archive.invoices.aggregate([{"$out": "invoices"}])
        told, indexes = building.outcome(), list(client.archive.invoices.index_information())
        is_refused = isinstance(told, OperationFailure) and told.code != HOST_UNREACHABLE
        return is_refused and "issued_1" in indexes, f"createIndexes was told {str(told)[:60]!r}, and the collection has {indexes}"


run(finding)
