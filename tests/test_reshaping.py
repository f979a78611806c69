"""Adding and removing groups, and the balancer."""

import contextlib
import shutil
import subprocess
import tempfile
import time
from collections import Counter

import pytest
from harness import WAYBILL, Cluster, eventually, fails, ids, locate, shard, status, transaction_id
from pymongo import MongoClient
from pymongo.errors import OperationFailure

pytestmark = pytest.mark.waybill_only

DOCUMENTS = 4000


def spread(collection):
    return Counter(locate(collection, ({"_id": key} for key in range(DOCUMENTS))))


def is_even(collection, groups):
    mean = DOCUMENTS / len(groups)
    return spread(collection) == pytest.approx(dict.fromkeys(groups, mean), rel=0.1)


def transactions(client, collection):
    """One that commits and one that aborts in each group, with the answers that they must always give."""
    answers = []
    for key in dict(zip(locate(collection, ({"_id": key} for key in range(DOCUMENTS))), range(DOCUMENTS))).values():
        for answer in ("committed", "aborted"):
            session = client.start_session()
            session.start_transaction()
            collection.update_one({"_id": key}, {"$inc": {"n": 1}}, session=session)
            identity, token = transaction_id(session), session._transaction.recovery_token
            session.commit_transaction() if answer == "committed" else session.abort_transaction()
            answers += [(identity, answer), ({**identity, "recoveryToken": token}, answer)]
            session.end_session()
    return answers


def test_a_cluster_grows_and_shrinks():
    with Cluster.running(groups=2) as cluster, MongoClient(cluster.uri) as client:
        db, admin = client.freight, client.admin
        collections = [shard(db.hashed), shard(db.ranged, {"_id": 1})]
        empty = shard(db.empty)
        for collection in collections + [db.plain, db.other]:
            collection.insert_many({"_id": key, "pad": "x" * 200} for key in range(DOCUMENTS))
        db.dropped.insert_one({})
        db.dropped.drop()
        eventually(lambda: is_even(db.ranged, ["g0", "g1"]), "the ranged collection is spread")
        assert client.config.chunks.count_documents({"ns": db.hashed.full_name}) == 2
        answers = transactions(client, db.hashed)

        admin.command("balancerStop")
        assert cluster.run("add-group").split() == ["g2"]
        assert ids(admin.command("listShards")["shards"]) == ["g0", "g1", "g2"]
        time.sleep(5)
        assert admin.command("balancerStatus")["mode"] == "off" and "g2" not in spread(db.hashed)
        admin.command("balancerStart")
        eventually(lambda: admin.command("balancerStatus")["balanced"], "the balancer has finished")
        assert all(is_even(collection, ["g0", "g1", "g2"]) for collection in collections + [empty])
        answers += transactions(client, db.hashed)

        # One by MongoDB's command alone, and one by ours.
        assert admin.command("removeShard", "g0")["state"] == "started"
        assert client.config.shards.find_one("g0")["draining"]
        with fails(20, mentioning="drained"):
            admin.command("moveCollection", "freight.plain", toShard="g0")
        with client.start_session(snapshot=True) as then:
            assert db.hashed.count_documents({}, session=then) == DOCUMENTS
            eventually(lambda: admin.command("removeShard", "g0")["state"] == "completed", "g0 has been removed")
            assert db.hashed.count_documents({}, session=then) == DOCUMENTS
        assert all(is_even(collection, ["g1", "g2"]) for collection in collections)
        cluster.run("remove-group", "g1")
        with fails(20, mentioning="last shard"):
            admin.command("removeShard", "g2")
        with fails(20, mentioning="never used again"):
            admin.command("addShard", "g0/127.0.0.1:1")

        def check():
            assert ids(client.config.shards.find()) == ["g2"]
            assert [db[name].count_documents({}) for name in ("hashed", "ranged", "plain", "other")] == [DOCUMENTS] * 4
            for router in map(cluster.router, (0, 1)):
                assert [status(router, identity) for identity, _ in answers] == [answer for _, answer in answers]

        check()
        cluster.run("down")
        for gone in cluster.directory.glob("g[01]-?"):
            shutil.rmtree(gone)
        cluster.run("up", "--detach")
        assert {process.get("group") for process in cluster.processes()} == {"g2", "catalog", None}
        check()
        db.dropped.insert_one({})


def test_the_balancer_begins_moves_only_in_its_active_window():
    with Cluster.running(groups=2) as cluster, MongoClient(cluster.uri) as client:

        def change(update):
            client.config.settings.update_one({"_id": "balancer"}, update, upsert=True)

        def hours_from_now(start, stop):
            return {name: time.strftime("%H:%M", time.gmtime(time.time() + 3600 * hours)) for name, hours in (("start", start), ("stop", stop))}

        for refused in ("at night", {"start": "9:00"}, {"start": "9:00", "stop": "25:00"}, {"start": "9:00", "stop": "09:00"}):
            with pytest.raises(OperationFailure, match="activeWindow takes"):
                change({"$set": {"activeWindow": refused}})
        shard(client.freight.log).insert_many({"_id": key} for key in range(100))
        change({"$set": {"activeWindow": (closed := hours_from_now(1, -1))}})
        assert client.config.settings.find_one({"_id": "balancer"})["activeWindow"] == closed
        assert "activeWindow" in client.admin.command("removeShard", "g1")["note"]
        time.sleep(3)
        status = client.admin.command("balancerStatus")
        assert (status["activeWindow"], status["inBalancerRound"], status["moves"]) == (closed, False, [])
        assert client.config.chunks.find_one({"shard": "g1"})

        change({"$set": {"activeWindow": hours_from_now(-1, 1)}})
        eventually(lambda: not client.config.chunks.find_one({"shard": "g1"}), "the group has been drained")
        change({"$unset": {"activeWindow": True}})
        assert "activeWindow" not in client.config.settings.find_one({"_id": "balancer"})


def test_ranges_split_as_they_grow_and_draining_can_be_stopped():
    with Cluster.running(groups=1) as cluster, MongoClient(cluster.uri) as client:
        client.config.settings.update_one({"_id": "chunksize"}, {"$set": {"value": 1}}, upsert=True)
        log = shard(client.freight.log, {"_id": 1})
        for batch in (0, 1):
            log.insert_many({"_id": batch * 3000 + key, "pad": "x" * 1000} for key in range(3000))
            eventually(lambda: client.config.chunks.count_documents({}) >= 4 * (batch + 1), "ranges have split")

        client.admin.command("balancerStop")
        cluster.run("add-group")
        assert "balancerStart" in client.admin.command("removeShard", "g0")["note"]
        refused = subprocess.run([WAYBILL, "cluster", "remove-group", "--uri", cluster.uri, "g1"], capture_output=True)
        assert refused.returncode and b"last shard" in refused.stderr
        client.admin.command("stopShardDraining", "g0")
        assert not any(shard.get("draining") for shard in client.config.shards.find())


def test_a_group_that_was_started_by_hand_joins_through_a_router_and_can_be_given_a_database(tmp_path):
    with Cluster.running(groups=1) as cluster, MongoClient(cluster.uri) as client, contextlib.ExitStack() as stack:
        db = client.freight
        for collection in (shard(db.hashed), db.plain):
            collection.insert_many({"_id": key, "pad": "x" * 200} for key in range(DOCUMENTS))
        network = cluster.process("g0-a")["ip"].rsplit(".", 1)[0]
        hosts = [f"{network}.{250 + member}" for member in range(3)]
        members = ",".join(f"{host}:7400" for host in hosts)
        for member, host in enumerate(hosts, 1):
            command = [WAYBILL, "node", "--new-group", "--cluster", cluster.name, "--group", "g1", "--member", member]
            command += ["--members", members, "--listen", f"{host}:7400", "--http", f"{host}:7401"]
            command += ["--data-dir", tmp_path / host, "--mark-dir", stack.enter_context(marks_directory())]
            node = stack.enter_context(subprocess.Popen(list(map(str, command)), stderr=subprocess.DEVNULL))
            stack.callback(node.kill)

        add = [WAYBILL, "cluster", "add-group", "--uri", cluster.uri, f"g1/{members}", "--wait"]
        subprocess.run(add, check=True, timeout=120)
        assert is_even(db.hashed, ["g0", "g1"])

        client.admin.command("movePrimary", "freight", to="g1")
        assert set(spread(db.plain)) == {"g1"}
        assert ids(db.plain.find().sort("_id")) == list(range(DOCUMENTS))


def marks_directory():
    return tempfile.TemporaryDirectory(dir="/dev/shm")


def test_a_group_with_a_very_busy_key_gives_up_most_of_its_other_busy_collections():
    settings = {"busy_requests_per_s": 4, "busy_for_s": 1}
    with Cluster.running(groups=4, settings=settings) as cluster, MongoClient(cluster.uri) as client:
        stock, shipments, archive = collections = [shard(client.freight[name]) for name in ("stock", "shipments", "archive")]
        for collection in collections:
            # In order, it would take a request for each document, and that is traffic too.
            collection.insert_many([{"_id": key, "pad": "x" * 200} for key in range(DOCUMENTS)], ordered=False)
        [hub], before = locate(stock, [{"_id": 0}]), [spread(stock), spread(archive)]

        def is_spared():
            for key in range(200):
                assert shipments.find_one(key) and stock.find_one(key) and stock.find_one(0)
            return spread(shipments)[hub] < DOCUMENTS / 10 and client.admin.command("balancerStatus")["balanced"]

        eventually(is_spared, "the hub's group has few shipments")
        shares = {group: 1 if group == hub else 4 for group in ("g0", "g1", "g2", "g3")}
        expected = {group: DOCUMENTS * share / 13 for group, share in shares.items()}
        assert spread(shipments) == pytest.approx(expected, abs=DOCUMENTS / 30)
        assert [spread(stock), spread(archive)] == before
