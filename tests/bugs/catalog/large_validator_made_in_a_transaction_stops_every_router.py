"""A transaction makes a collection with a large validator, and commits. Every router then panics, and does again when it is restarted.

The validator lists the lawful postcodes. Outside a transaction, the same `create` is harmless (CONTROL=1). No fault is needed.

Promises broken: P39 (a bug fails only its own command), and P128 (input within the limits works).

Cause: listings of the catalog abridge a large entry. `settle_provisional` and `settle_empty_provisional`, in
crates/router/src/ddl/provisional.rs, store what a listing gave them without `whole`, and `CollectionEntry::to_document` asserts that it is
not abridged. The balancer's round and `listCollections` both come that way. The entry stays provisional, so the next router does the same."""
import contextlib
import os
import time

from pymongo.errors import PyMongoError

from _cluster import Cluster, ClusterError, run


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client(serverSelectionTimeoutMS=5000)
        rule = {"$jsonSchema": {"properties": {"postcode": {"enum": [f"{code:05}" for code in range(5000)]}}}}
        with client.start_session() as session:
            with contextlib.nullcontext() if os.environ.get("CONTROL") == "1" else session.start_transaction():
                client.freight.command("create", "addresses", validator=rule, session=session)

        def listed():
            try:
                return client.freight.list_collection_names()
            except PyMongoError as error:
                return type(error).__name__

        def panics():
            return sum(path.read_text(errors="replace").count("panicked at") for path in cluster.log_files())

        first = listed()
        time.sleep(2)
        if not panics():
            assert first == ["addresses"], first
            return False, "the collection is listed, and no router has panicked"
        states = [router["state"] for router in cluster.routers()]
        for router in cluster.routers():
            with contextlib.suppress(ClusterError):
                cluster.cli("start", router["name"])
        time.sleep(5)
        later = [router["state"] for router in cluster.routers()]
        return True, f"listCollections gave {first}; the routers were {states}, and 5 s after a start with no request {later}; {panics()} panics"


run(finding)
