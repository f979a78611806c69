"""The Stable API, and load-balanced mode."""

import pytest
import raw
from bson import Int64
from harness import Cluster, eventually, fails, free_ports, ids
from tools import waybill
from pymongo import MongoClient
from pymongo.server_api import ServerApi

API_STRICT_ERROR = 323


def test_a_strict_client_gets_only_the_stable_api(uri, db):
    with MongoClient(uri, server_api=ServerApi("1", strict=True, deprecation_errors=True)) as client:
        things = client[db.name].things
        things.insert_many({"_id": n} for n in range(3))
        with client.start_session() as session:
            session.with_transaction(lambda session: things.delete_one({"_id": 0}, session=session))
        assert ids(things.find(sort=[("_id", 1)], batch_size=1)) == [1, 2]
        assert next(things.aggregate([{"$collStats": {"count": {}}}]))["count"] == 2
        for unstable in (
            lambda: client.admin.command("serverStatus"),
            lambda: client.admin.command("isMaster"),
            lambda: things.distinct("_id"),
            lambda: things.find_one(no_cursor_timeout=True),
            lambda: things.aggregate([{"$indexStats": {}}]),
            lambda: things.aggregate([{"$collStats": {"storageStats": {}}}]),
        ):
            with fails(API_STRICT_ERROR):
                unstable()
    with MongoClient(uri, server_api=ServerApi("1", strict=False)) as client:
        assert sorted(client[db.name].things.distinct("_id")) == [1, 2]
    with fails(4886600):
        db.command("ping", apiStrict=True)


def test_a_load_balanced_client_runs_transactions_and_cursors(cluster, sharded):
    with cluster.router(0, loadBalanced=True) as client, client.start_session() as session:
        things = client[sharded.database.name][sharded.name]
        session.with_transaction(lambda session: things.insert_many(({"_id": n} for n in range(9)), session=session))
        assert ids(things.find(sort=[("_id", 1)], batch_size=2)) == list(range(9))


@pytest.mark.parametrize("is_balanced", [True, False])
def test_only_behind_a_balancer_do_cursors_and_transactions_end_with_their_connection(cluster, db, is_balanced):
    db.things.insert_many({"_id": n} for n in range(20))
    transaction = {"lsid": raw.new_session(), "txnNumber": Int64(1), "autocommit": False}
    with raw.Connection(cluster.ports[0]) as other:
        with raw.Connection(cluster.ports[0]) as pinned:
            hello = pinned.command("admin", {"hello": 1, "loadBalanced": is_balanced})
            assert ("serviceId" in hello) == is_balanced
            cursors = [pinned.command(db.name, {"find": "things", "batchSize": 0})["cursor"]["id"] for _ in range(10)]
            write = {"insert": "things", "documents": [{"_id": "new"}], "startTransaction": True}
            assert pinned.command(db.name, {**write, **transaction})["n"] == 1

        def is_aborted():
            return other.command(db.name, {"find": "things", **transaction}).get("code") == 251

        if is_balanced:
            eventually(is_aborted, "the transaction is aborted", seconds=30)
        assert other.command("admin", {"commitTransaction": 1, **transaction})["ok"] == (not is_balanced)
        closed = other.command(db.name, {"killCursors": "things", "cursors": cursors})
        assert closed["cursorsNotFound" if is_balanced else "cursorsKilled"] == cursors
    assert db.things.count_documents({"_id": "new"}) == (not is_balanced)


@pytest.mark.waybill_only
def test_a_router_can_pose_as_a_replica_set(tmp_path):
    with free_ports() as port:
        cluster = Cluster(tmp_path, port)
        settings = [f"--set=replica_set=rs0/127.0.0.1:{port}", "--set=cache_mib=64"]
        try:
            cluster.run("up", "--detach", "--groups", 1, "--routers", 2, "--port", port, *settings)
            with raw.Connection(port + 1) as other:
                assert "setName" not in other.command("admin", {"hello": 1})
            with MongoClient("127.0.0.1", port, replicaSet="rs0") as client, client.start_session() as session:
                session.with_transaction(lambda session: client.shop.things.insert_one({"_id": 1}, session=session))
                assert ids(client.shop.things.find()) == [1]
                assert client.topology_description.topology_type_name == "ReplicaSetWithPrimary"
                # Waybill's own tools see through it.
                into = ["--uri", f"mongodb://127.0.0.1:{port}/", "-d", "shop", "-c", "spread", "--shard-key", '{"_id": "hashed"}']
                waybill("import", "--from", "-", *into, given="{}")
                assert ids(client.config.collections.find()) == ["shop.spread"]
        finally:
            cluster.run("down")
