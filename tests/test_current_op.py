"""`currentOp` and `killOp`, from the router that runs an operation and from another."""

import contextlib
import functools
import struct
from concurrent.futures import ThreadPoolExecutor

import bson
import pytest
import raw
from harness import TRANSIENT, eventually, fails


@pytest.mark.parametrize("watching_from", [0, 1])
def test_a_stuck_write_is_listed_and_can_be_killed(cluster, db, watching_from):
    db.stock.insert_one({"_id": 1, "crates": 0})
    with (
        cluster.router(0, appname="stuck") as client,
        cluster.router(watching_from) as watcher,
        ThreadPoolExecutor() as pool,
        client.start_session() as session,
        session.start_transaction(),
    ):
        stock = client[db.name].stock
        stock.update_one({"_id": 1}, {"$set": {"crates": 1}}, session=session)
        stuck = pool.submit(stock.update_one, {"_id": 1}, {"$set": {"crates": 2}}, comment="mine")

        def listed():
            return watcher.admin.command({"currentOp": 1, "command.comment": "mine", "ns": stock.full_name})["inprog"]

        [operation] = eventually(listed, "the write is listed")
        assert (operation["op"], operation["appName"], operation["active"]) == ("update", "stuck", True)
        stages = [{"$currentOp": {"allUsers": True}}, {"$match": {"opid": operation["opid"]}}]
        assert len(list(watcher.admin.aggregate(stages))) == 1
        watcher.admin.command("killOp", op=operation["opid"])
        with fails(11601):
            stuck.result(timeout=30)
        eventually(lambda: not listed(), "the write is gone")
        watcher.admin.command("killOp", op=operation["opid"])
    assert db.stock.find_one()["crates"] == 1


@pytest.mark.parametrize("watching_from", [0, 1])
def test_a_forgotten_transaction_is_listed_and_can_be_killed(cluster, db, watching_from):
    db.stock.insert_one({"_id": 1, "crates": 0})
    with cluster.router(0, appname="idle") as client, cluster.router(watching_from) as watcher, client.start_session() as session:
        session.start_transaction()
        client[db.name].stock.update_one({"_id": 1}, {"$set": {"crates": 1}}, session=session)
        question = {"currentOp": 1, "lsid.id": session.session_id["id"], "type": "idleSession"}
        [idle] = eventually(lambda: watcher.admin.command(question)["inprog"], "the transaction is listed")
        assert idle["appName"] == "idle" and idle["client"].startswith("127.0.0.1:")
        watcher.admin.command("killOp", op=idle["opid"])
        assert db.command("findAndModify", "stock", update={"$inc": {"crates": 5}}, maxTimeMS=30_000)["value"]["crates"] == 0
        with fails(251, TRANSIENT):
            session.commit_transaction()


def test_operations_are_counted(cluster, db):
    with cluster.router(0) as client:
        before = client.admin.command("serverStatus")
        with cluster.router(0) as other:
            other[db.name].stock.insert_many([{}, {}, {}])
            other[db.name].stock.find_one()
        after = client.admin.command("serverStatus")
    assert [after["opcounters"][name] - before["opcounters"][name] for name in ("insert", "query", "update")] == [3, 1, 0]
    assert after["pid"] == cluster.process("router-0")["pid"] and after["mem"]["resident"] > 0


@pytest.mark.parametrize("killing_from", [0, 1])
@pytest.mark.parametrize("command", ["killSessions", "killAllSessionsByPattern"])
def test_killing_sessions_reaches_every_router_and_spares_the_rest(cluster, db, killing_from, command):
    db.stock.insert_many({"_id": number} for number in range(2))
    with cluster.router(0) as client, cluster.router(killing_from) as killer, ThreadPoolExecutor() as pool:
        stock, (spared, idle, waiting) = client[db.name].stock, [client.start_session() for _ in range(3)]
        doomed = [idle.session_id, waiting.session_id]
        for number, session in enumerate([spared, idle]):
            session.start_transaction()
            stock.update_one({"_id": number}, {"$set": {"held": True}}, session=session)
        stuck = pool.submit(stock.delete_one, {"_id": 0}, session=waiting)
        question = {"currentOp": 1, "op": "remove", "ns": stock.full_name}
        eventually(lambda: client.admin.command(question)["inprog"], "the delete waits")
        killer.admin.command(command, doomed if command == "killSessions" else [{"lsid": it} for it in doomed])
        with fails(11601):
            stuck.result(timeout=30)
        with fails(251, TRANSIENT):
            idle.commit_transaction()
        spared.commit_transaction()
    assert list(db.stock.find().sort("_id")) == [{"_id": 0, "held": True}, {"_id": 1}]


@pytest.mark.parametrize("place", ["comment", "lsid", "repeats"])
def test_no_command_hides_its_routers_operations(cluster, db, place):
    deep = functools.reduce(lambda inner, _: {"a": inner}, range(179), 1)
    command = {"delete": "stock", "deletes": [{"q": {}, "limit": 1}], "lsid": raw.new_session(), "$db": db.name}
    command |= {"comment": deep} if place == "comment" else {"lsid": {**command["lsid"], "more": deep}} if place == "lsid" else {}
    fields = bson.encode(command)[4:-1] + bson.encode({"apiDeprecationErrors": None})[4:-1] * (700_000 if place == "repeats" else 0)
    db.stock.insert_one({"_id": 1})
    with contextlib.ExitStack() as stack:
        watcher = stack.enter_context(cluster.router(1))
        session = stack.enter_context(watcher.start_session())
        session.start_transaction()
        watcher[db.name].stock.update_one({}, {"$set": {"held": True}}, session=session)
        stuck = [stack.enter_context(raw.Connection(cluster.ports[0])) for _ in range(2)]
        for connection in stuck:
            connection.send(raw.message(struct.pack("<i", len(fields) + 5) + fields + b"\0"))
        if place == "repeats":
            assert [connection.receive()["code"] for connection in stuck] == [40413] * 2
            return

        def listed():
            return watcher.admin.command({"currentOp": 1, "op": "remove", "ns": db.stock.full_name})["inprog"]

        eventually(lambda: len(listed()) == 2, "the other router hears of both", seconds=30)
        for operation in listed():
            watcher.admin.command("killOp", op=operation["opid"])
        assert [connection.receive()["code"] for connection in stuck] == [11601] * 2
