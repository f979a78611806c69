"""Causal and snapshot sessions, and what a driver does when its router fails it."""

import contextlib

import pytest
import raw
from bson import Int64, Timestamp
from harness import fails, ids
from pymongo import MongoClient


def test_a_write_through_one_router_is_seen_at_once_through_the_other(cluster, sharded):
    """Implicit sessions carry no time from one client to the other."""
    with cluster.router(0) as first, cluster.router(1) as second:
        ends = [client[sharded.database.name][sharded.name] for client in (first, second)]
        for key in range(100):
            writer, reader = ends[key % 2], ends[1 - key % 2]
            writer.insert_one({"_id": key})
            assert reader.find_one(key) if key % 3 else reader.count_documents({}) == key + 1


def test_a_sessions_time_rises_with_its_writes_and_carries_to_another(cluster, sharded):
    with cluster.router(0) as first, cluster.router(1) as second:
        here, there = (client[sharded.database.name][sharded.name] for client in (first, second))
        with first.start_session() as writer, second.start_session() as reader:
            times = []
            for key in range(30):
                writer.with_transaction(lambda _, key=key: here.insert_many([{"n": key}, {"n": key}], session=writer))
                times.append(writer.operation_time)
                reader.advance_operation_time(writer.operation_time)
                reader.advance_cluster_time(writer.cluster_time)
                with reader.start_transaction():
                    assert there.count_documents({"n": key}, session=reader) == 2
            assert times == sorted(set(times))


def test_an_error_carries_the_time_too(db):
    db.things.insert_one({})
    with fails(2) as caught:
        db.things.find_one({"a": {"$frobnicate": 1}})
    assert caught.value.details["operationTime"] > Timestamp(0, 0)
    assert len(caught.value.details["$clusterTime"]["signature"]["hash"]) == 20


def test_a_snapshot_session_stays_at_one_time(client, collection):
    collection.insert_many({"_id": key, "n": 0} for key in range(20))
    with client.start_session(snapshot=True) as session:
        assert collection.find_one(0, session=session)["n"] == 0
        collection.update_many({}, {"$inc": {"n": 1}})
        collection.delete_one({"_id": 5})
        assert collection.distinct("n", session=session) == [0]
        assert sorted(ids(collection.aggregate([{"$match": {"n": 0}}], session=session))) == list(range(20))
        with fails(72):
            collection.insert_one({}, session=session)


@pytest.mark.waybill_only
def test_a_time_from_the_far_future_is_refused(db):
    db.things.insert_one({})
    with fails(205):
        db.command("find", "things", readConcern={"afterClusterTime": Timestamp(4_000_000_000, 0)})
    assert db.command("insert", "things", documents=[{}])["operationTime"].time < 4_000_000_000


def test_a_time_limit_ends_a_wait(client, db):
    db.things.insert_one({"_id": 1, "n": 0})
    with client.start_session() as session, session.start_transaction():
        db.things.update_one({"_id": 1}, {"$inc": {"n": 1}}, session=session)
        with fails(50):
            db.command("findAndModify", "things", query={"_id": 1}, update={"$set": {"late": True}}, maxTimeMS=100)
    assert db.things.find_one()["n"] == 1


@contextlib.contextmanager
def failing_once(cluster, command, **fault):
    """Gives a client whose next such command fails."""
    data = {"failCommands": [command], "appName": "victim", **fault}
    with cluster.router(0) as control, cluster.router(0, appname="victim") as victim:
        control.admin.command("configureFailPoint", "failCommand", mode={"times": 1}, data=data)
        try:
            yield victim
        finally:
            control.admin.command("configureFailPoint", "failCommand", mode="off")


@pytest.mark.parametrize(
    ("command", "fault", "runs"),
    [
        ("update", {"closeConnection": True}, 2),
        ("update", {"errorCode": 112}, 2),
        ("commitTransaction", {"closeConnection": True}, 1),
        ("commitTransaction", {"errorCode": 6}, 1),
        ("commitTransaction", {"writeConcernError": {"code": 64, "errmsg": "waiting for replication timed out"}}, 1),
    ],
)
def test_with_transaction_reruns_the_body_only_when_it_must(cluster, sharded, command, fault, runs):
    sharded.insert_many({"_id": key, "n": 0} for key in range(10))
    bodies = []
    with failing_once(cluster, command, **fault) as client, client.start_session() as session:
        accounts = client[sharded.database.name][sharded.name]
        session.with_transaction(
            lambda _: bodies.append(1) or accounts.update_many({}, {"$inc": {"n": 1}}, session=session)
        )
    assert (len(bodies), sharded.distinct("n")) == (runs, [1])


def test_killing_a_session_aborts_its_transaction(uri, db):
    db.things.insert_one({"_id": 1, "n": 0})
    with MongoClient(uri) as leaving:
        session = leaving.start_session()
        session.start_transaction()
        leaving[db.name].things.update_one({"_id": 1}, {"$inc": {"n": 1}}, session=session)
        leaving.admin.command("killSessions", [session.session_id])
    assert db.command("findAndModify", "things", query={}, update={"$inc": {"n": 2}}, new=True)["value"]["n"] == 2


@pytest.mark.parametrize("signature", ["zeros", "another time's"])
def test_a_forged_time_does_not_move_the_clock(cluster, db, signature):
    with raw.Connection(cluster.ports[0]) as connection:
        signed = connection.command(db.name, {"insert": "things", "documents": [{}]})["$clusterTime"]
        forged = {**signed, "clusterTime": Timestamp(signed["clusterTime"].time + 600, 0)}
        if signature == "zeros":
            forged["signature"] = {"hash": bytes(20), "keyId": 0}
        assert connection.command("admin", {"hello": 1, "$clusterTime": forged})["ok"]
        assert connection.command(db.name, {"find": "things", "$clusterTime": forged})["code"] == 205
    assert db.command("insert", "things", documents=[{}])["operationTime"] < forged["clusterTime"]


def test_a_forged_recovery_token_cannot_have_a_commit_called_aborted(cluster, db):
    inside = {"lsid": raw.new_session(), "txnNumber": Int64(1), "autocommit": False}
    with raw.Connection(cluster.ports[0]) as first, raw.Connection(cluster.ports[1]) as second:
        insert = {"insert": "things", "documents": [{}], "startTransaction": True}
        token = bytearray(first.command(db.name, {**insert, **inside})["recoveryToken"]["waybill"])
        assert first.command("admin", {"commitTransaction": 1, **inside})["ok"]
        # The number of its one group lies just before the signature.
        token[-17] = (token[-17] + 1) % 5
        question = {"transactionStatus": 1, "sessionId": inside["lsid"], "transactionNumber": Int64(1)}
        answer = second.command("admin", {**question, "recoveryToken": {"waybill": bytes(token)}})
    assert answer["status"] == "committed"
