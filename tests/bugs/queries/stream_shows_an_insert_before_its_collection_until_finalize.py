"""An upgrade has not been finalised. A transaction creates a collection and its index, and commits. Only then is a document inserted.

A change stream shows the insert first, and `create` and `createIndexes` after it, so a consumer that replays them fails at `create`,
or stores the document without the collection's options. 0.3.0 alone shows them in order. With CONTROL=1 the upgrade is finalised first.

Promise broken: P94 (events come in commit order). This is not 0.3.0's exception, in which a transaction's own inserts preceded its `create`.

Cause, as far as it was traced: it takes this build's router, with nodes of either build. Without `VersionGate::ANNOUNCED_CREATIONS`, the
catalog records the creation only when the provisional entry is confirmed, and this router lets a later insert in before that.
It needs `upgrade`."""
from _backups import IS_CONTROL
from _cluster import run
from _upgrades import old_cluster, stop_and_start

DUE = ["create", "createIndexes", "insert"]


def finding():
    with old_cluster(groups=1, cache_mib=64, drain_s=1) as cluster:
        stop_and_start(cluster)
        if IS_CONTROL:
            cluster.cli("finalize")
        with cluster.client(timeoutMS=30_000) as client, client.start_session() as session:
            freight = client.freight
            with freight.watch(show_expanded_events=True) as stream:
                with session.start_transaction():
                    freight.command("create", "pallets", validator={"seal": {"$exists": True}}, session=session)
                    freight.pallets.create_index("seal", unique=True, session=session)
                freight.pallets.insert_one({"seal": 1})
                shown = [next(stream)["operationType"] for _ in DUE]
        return shown != DUE, f"the stream shows {shown}"


run(finding)
