"""Statistics by query shape and the slow log, as docs/operate/slow-queries.md describes them."""

import contextlib
import json
import os
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from browser import chromium, text
from harness import Cluster, eventually, fails, shard
from test_watching import value

pytestmark = pytest.mark.waybill_only

PASSWORD = "admin-s3cret"
CALLS = 8


@pytest.fixture(scope="module")
def cluster():
    with contextlib.ExitStack() as stack:
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD):
            settings = {"auth": "true", "slow_command_ms": 0, "router_threads": 1}
            running = stack.enter_context(Cluster.running(groups=3, settings=settings))
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.router(0, username="admin", password=PASSWORD, appname="reports") as admin:
        yield admin


@pytest.fixture
def pallets(db):
    shard(db.pallets).insert_many({"_id": key, "site": "hush", "day": key % 100, "weight": key} for key in range(1000))
    return db.pallets


def shapes(collection, **wanted):
    match = {"cmdNs": {"db": collection.database.name, "coll": collection.name}, **wanted}
    stages = [{"$queryStats": {}}, {"$match": {f"key.queryShape.{name}": it for name, it in match.items()}}]
    return list(collection.database.client.admin.aggregate(stages))


def sums(entry, *names):
    return [entry["metrics"][name]["sum"] for name in names]


def pages_read_again(cluster):
    return value(cluster.processes(kind="router")[0], "waybill_pages_read_again_total")


def assert_costs(cluster, collection, call, **wanted):
    """`call` runs a query, and gives its shape's entry. A group may be asked for a page again, at the later time that another has reached,
    and that counts too. So every call must add exactly `wanted` to the sums, unless its router counted such a page meanwhile.
    This gives the entry as the first call left it."""
    earlier = shapes(collection, command="find")
    before, exact, entries = sums(earlier[0], *wanted) if earlier else [0] * len(wanted), 0, []
    for number in range(CALLS):
        again = pages_read_again(cluster)
        entries.append(call(number))
        again = pages_read_again(cluster) - again
        after = sums(entries[-1], *wanted)
        added = {name: new - old for name, old, new in zip(wanted, before, after, strict=True)}
        assert all(cost <= added[name] <= cost * (1 + again) for name, cost in wanted.items()), (number, added, again)
        before, exact = after, exact + (added == wanted)
    assert exact, "every call read a page again"
    return entries[0]


def test_a_scan_is_pointed_out_until_the_suggested_index_is_made(cluster, pallets):
    def run(day):
        assert len(list(pallets.find({"weight": {"$gte": 0}, "day": day}).sort("site", -1))) == 10
        [entry] = shapes(pallets, command="find")
        return entry

    assert_costs(cluster, pallets, run, docsExamined=1000, docsMatched=10)
    [entry] = shapes(pallets, command="find")
    assert (entry["metrics"]["execCount"], entry["planSummary"]) == (CALLS, "COLLSCAN")
    assert sums(entry, "keysExamined", "groupsAsked") == [0, 3 * CALLS]
    scan, wide = entry["advice"]
    assert wide == {"problem": "asksEveryGroup", "shardKey": {"_id": "hashed"}}
    assert list(scan["suggestedIndex"].items()) == [("day", 1), ("site", -1), ("weight", 1)]

    pallets.create_index("weight")
    entry = assert_costs(cluster, pallets, run, keysExamined=1000, docsExamined=1000)
    assert entry["advice"][0] == {**scan, "problem": "examinesTooMany"}
    pallets.create_index(list(scan["suggestedIndex"].items()))
    entry = assert_costs(cluster, pallets, lambda number: run(50 + number), keysExamined=10, docsExamined=10)
    assert (entry["planSummary"], entry["advice"]) == ('IXSCAN { "day": 1, "site": -1, "weight": 1 }', [wide])


def test_later_batches_and_joins_count_towards_their_query(cluster, pallets):
    def run(_):
        assert len(list(pallets.find({"site": "hush"}, batch_size=100))) == 1000
        [entry] = shapes(pallets, command={"$in": ["find", "getMore"]})
        return entry

    assert_costs(cluster, pallets, run, docsExamined=1000)
    [entry] = shapes(pallets, command="find")
    assert [entry["metrics"]["execCount"], *sums(entry, "groupsAsked")] == [CALLS, 3 * CALLS]
    assert "hush" not in str(entry)

    days = pallets.database.days
    days.insert_one({"_id": 7})
    days.aggregate([{"$match": {"_id": 7}}, {"$lookup": {"from": "pallets", "localField": "_id", "foreignField": "day", "as": "all"}}])
    [entry] = shapes(days, command="aggregate")
    assert entry["planSummary"] == f"COLLSCAN of {pallets.full_name}" and sums(entry, "docsExamined") > [1000]
    assert entry["advice"] == [{"problem": "scansCollection", "suggestedIndex": None}]


def test_waits_for_locks_and_retries_are_counted(cluster, client, db):
    db.stock.insert_one({"_id": 1, "n": 0})
    nodes = [process for process in cluster.processes() if process.get("group", "catalog") != "catalog"]
    with client.start_session() as session, ThreadPoolExecutor() as pool:
        with session.start_transaction():
            db.stock.update_one({"_id": 1}, {"$set": {"n": 1}}, session=session)
            waits = sum(value(node, "waybill_lock_waits_total") for node in nodes)
            blocked = pool.submit(db.stock.delete_one, {"_id": 1})
            eventually(lambda: sum(value(node, "waybill_lock_waits_total") for node in nodes) > waits, "it waits")
        assert blocked.result().deleted_count == 1
    [entry] = shapes(db.stock, command="delete")
    assert min(sums(entry, "lockWaits", "lockWaitMicros")) > 0 and (entry["planSummary"], entry["advice"]) == ("IDHACK", [])
    assert sums(shapes(db.stock, command="update")[0], "lockWaits") == [0]

    with cluster.router(1, username="admin", password=PASSWORD) as other:
        other[db.name].stock.drop()
        other[db.name].stock.insert_one({"_id": 2})
    assert db.stock.find_one({"_id": 2})
    assert sums(shapes(db.stock, command="find")[0], "retries") >= [1]


def test_a_flood_of_shapes_is_bounded_and_spares_the_costly_one(client, db):
    db.things.insert_one({})
    for _ in range(300):
        db.things.find_one({"usual": 1})
    for number in range(1500):
        db.things.find_one({f"field{number}": 1})
    assert len(list(client.admin.aggregate([{"$queryStats": {}}]))) <= 1000
    assert shapes(db.things, shape="{usual: ?}")[0]["metrics"]["execCount"] == 300
    assert client.admin.command("serverStatus")["metrics"]["queryStats"]["numEvicted"] >= 500

    *groups, router = db.things.aggregate([{"$collStats": {"latencyStats": {"histograms": True}, "count": {}}}])
    assert [group["count"] for group in groups] == [1]
    assert [router["latencyStats"][kind]["ops"] for kind in ("reads", "writes")] == [1800, 1]
    assert sum(bucket["count"] for bucket in router["latencyStats"]["reads"]["histogram"]) >= 300


def test_the_slow_log_says_who_ran_what_and_how(cluster, client, pallets):
    def logged():
        pallets.count_documents({"site": "hush"})
        lines = map(json.loads, client.admin.command("getLog", "global")["log"])
        found = [line for line in lines if line.get("namespace") == pallets.full_name and line.get("documents_examined")]
        return len(found) >= CALLS and found

    before = pages_read_again(cluster)
    lines = eventually(logged, "it is logged")
    inexact = [line for line in lines if line["documents_examined"] != 1000]
    assert len(inexact) <= pages_read_again(cluster) - before, json.dumps(inexact)
    line = min(lines, key=lambda line: line["documents_examined"])
    wanted = {"plan": "COLLSCAN", "documents_examined": 1000, "groups": 3, "user": "admin@admin", "client": "127.0.0.1"}
    assert (wanted | {"application": "reports"}).items() <= line.items() and "hush" not in str(line), line


def test_each_needs_its_privilege(cluster, db):
    db.command("createUser", "owner", pwd="owner's", roles=["dbOwner"])
    db.things.insert_one({})
    latency = [{"$collStats": {"latencyStats": {}}}]
    with cluster.router(0, username="owner", password="owner's", authSource=db.name) as owner:
        assert owner[db.name].things.aggregate(latency).next()["latencyStats"]["writes"]["ops"] == 1
        for refused in (
            lambda: owner.admin.aggregate([{"$queryStats": {}}]),
            lambda: owner.admin.command("getLog", "global"),
            lambda: owner.other.things.aggregate(latency),
        ):
            with fails(13):
                refused()
        with fails(73):
            owner[db.name].things.aggregate([{"$queryStats": {}}])
    assert shapes(db.client.other.things) == []


def test_the_console_shows_the_advice_and_names_as_text(cluster, db):
    name = "<img src=x onerror=alert(1)>"
    db.things.insert_one({})
    for _ in range(300):
        db.things.find_one({name: 1})
    with chromium() as page:
        page.get(cluster.process("router-0")["http"].replace("//", f"//admin:{PASSWORD}@"))
        eventually(lambda: f'Scans the collection. Try createIndex({{"{name}": 1}})' in text(page, "#queries"), "it is shown")
        assert not page.get_log("browser")
