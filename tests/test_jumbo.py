"""A value of a shard key that is too large or too busy is named wherever the balancer reports, until that is over."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from browser import chromium, count, text
from harness import Cluster, eventually, locate, shard

pytestmark = pytest.mark.waybill_only

HOSTILE = "</code><img src=x>\x1b[2J"


@pytest.fixture(scope="module")
def cluster():
    with Cluster.running(groups=3, settings={"busy_requests_per_s": 100, "busy_for_s": 1}) as running:
        yield running


@pytest.fixture
def client(cluster):
    with cluster.router(1) as connected:
        connected.admin.command("configureBalancer", chunkSize=1)
        yield connected
        connected.drop_database("freight")


def jumbos(client, reason):
    return [jumbo for jumbo in client.admin.command("balancerStatus").get("jumbo", []) if reason in jumbo["reasons"]]


def marked_ranges(client):
    return list(client.config.chunks.find({"jumbo": True}))


def load(collection, customer):
    """The `customer` has 2 MiB, another just under the limit, and each of the rest little."""
    customers = [customer] * 2000 + ["nearly"] * 850 + [f"small {number % 500}" for number in range(4000)]
    shard(collection, {"customer": 1}).insert_many({"customer": it, "notes": "x" * 1000} for it in customers)
    return collection


@contextlib.contextmanager
def busy(work):
    over = threading.Event()

    def repeat():
        while not over.wait(0.002):
            work()

    with ThreadPoolExecutor() as pool:
        running = [pool.submit(repeat) for _ in range(3)]
        try:
            yield
        finally:
            over.set()
    for each in running:
        each.result()


def test_a_large_value_is_named_everywhere_until_it_has_shrunk(cluster, client):
    bookings = load(client.freight["<img src=y>"], HOSTILE)
    eventually(lambda: jumbos(client, "large") and client.admin.command("balancerStatus")["balanced"], "it is found")
    [jumbo], [group] = jumbos(client, "large"), locate(bookings, [{"customer": HOSTILE}])
    assert (jumbo["ns"], jumbo["key"], jumbo["shard"]) == (bookings.full_name, {"customer": HOSTILE}, group)
    assert "refineCollectionShardKey" in jumbo["advice"]
    assert jumbo["key"] in [it["key"] for it in client.admin.command("balancerCollectionStatus", bookings.full_name)["jumbo"]]
    [chunk] = marked_ranges(client)
    assert chunk["shard"] == group and chunk["max"]["customer"] > HOSTILE
    for printed in (cluster.verdict(), cluster.verdict(cluster.uri)):
        [line] = [line for line in printed.splitlines() if line.startswith("Jumbo")]
        assert all(part in line for part in ("<img src=x>", bookings.full_name, group, jumbo["advice"])) and "\x1b" not in line

    with chromium() as page:
        page.get(cluster.process("router-0")["http"])
        eventually(lambda: jumbo["advice"] in text(page, "#collections .advice"), "the console names it")
        assert "</code><img src=x>" in text(page, "#collections .advice") and text(page, "#collections td") == bookings.full_name
        assert count(page, "main img") == 0 and page.get_log("browser") == []

    bookings.delete_many({"customer": HOSTILE})
    eventually(lambda: not jumbos(client, "large"), "the mark has gone")


def test_refining_the_key_ends_the_mark_at_once_and_the_balancer_divides_the_value(client):
    bookings, key = shard(client.freight.bookings, {"customer": 1}), {"customer": 1, "number": 1}
    bookings.create_index(list(key.items()))
    bookings.insert_many({"customer": max(0, number - 5000), "number": number, "notes": "x" * 1000} for number in range(6000))
    eventually(lambda: [it["reasons"] for it in jumbos(client, "large")] == [["large", "uneven"]], "the balancer has given up")
    client.admin.command("balancerStop")
    try:
        client.admin.command("refineCollectionShardKey", bookings.full_name, key=key)
        assert "jumbo" not in client.admin.command("balancerStatus") and not marked_ranges(client)
    finally:
        client.admin.command("balancerStart")
    keys = [{"customer": 0, "number": number} for number in range(0, 5000, 50)]
    eventually(lambda: len(set(locate(bookings, keys))) == 3, "the customer is in every group")
    eventually(lambda: client.config.chunks.count_documents({"min.customer": 0}) >= 4, "its ranges have been split")


def test_a_busy_value_is_named_while_it_is_busy(client):
    stock = shard(client.freight.stock, {"site.name": 1})
    stock.insert_many({"site": {"name": name}, "crates": 0} for name in ["hub", *range(100)])
    client.admin.command("split", stock.full_name, middle={"site.name": "a"})

    def work():
        stock.update_one({"site.name": "hub"}, {"$inc": {"crates": 1}})
        stock.find_one({"site.name": "hub"})
        stock.find_one({"site.name": 7})

    with busy(work):
        [jumbo] = eventually(lambda: jumbos(client, "busy"), "it is found")
    assert jumbo["key"] == {"site.name": "hub"}
    assert [chunk["min"] for chunk in marked_ranges(client)] == [{"site.name": "a"}]
    eventually(lambda: not marked_ranges(client), "the mark has gone")


def test_the_console_shows_each_key_and_how_data_and_traffic_are_spread(cluster, client):
    pallets, notes = shard(client.freight.pallets), client.freight.notes
    pallets.insert_many(({"_id": number} for number in range(3000)), ordered=False)
    notes.insert_one({"_id": 0})
    client.freight.command("create", "view", viewOn="notes", pipeline=[])
    [owner] = locate(pallets, [{"_id": 0}])

    def cell(row, column):
        return text(page, f"#collections tr:nth-child({row}) td:nth-child({column})")

    with chromium() as page, busy(lambda: pallets.find_one({"_id": 0})):
        page.get(cluster.process("router-0")["http"])
        eventually(lambda: f"{owner} 100%" in cell(2, 4), "the traffic is shown")
        assert count(page, "#collections tbody tr") == 2
        assert [cell(1, 1), cell(1, 2), cell(2, 1), cell(2, 2)] == ["freight.notes", "Not sharded", "freight.pallets", '{ "_id": "hashed" }']
        assert all(f"g{group} 3" in cell(2, 3) for group in range(3))
        status = client.admin.command("balancerStatus", collections=1)
    assert ([it["ns"] for it in status["collections"]], status["collectionsLeftOut"]) == ([pallets.full_name], 1)
    assert sum(share["documents"] for share in status["collections"][0]["groups"]) == 3000
    assert "jumbo" not in status
