"""A change stream on a router that reaches no group, or not all."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import raw
from harness import Cluster, eventually, shard
from pymongo import MongoClient

from drills.launcher import paused


@pytest.mark.parametrize("wait_ms", [100, 600_000])
def test_its_driver_is_told_to_resume_elsewhere(wait_ms):
    with Cluster.running(groups=1) as cluster, raw.Connection(cluster.ports[0]) as connection:
        opened = connection.command("shop", {"aggregate": "orders", "pipeline": [{"$changeStream": {}}], "cursor": {}})
        more = {"getMore": opened["cursor"]["id"], "collection": "orders", "maxTimeMS": wait_ms}
        # For all that this router can tell, the other is serving beyond a cut.
        with paused([process["pid"] for process in [*cluster.processes(kind="node"), cluster.process("router-1")]]):
            labels = eventually(lambda: connection.command("shop", more).get("errorLabels"), "the stream fails", seconds=20)
        assert labels == ["ResumableChangeStreamError"]


def test_it_gives_empty_batches_while_a_group_is_away_and_no_default_limit_ends_its_resumption():
    with Cluster.running(groups=2, settings={"default_max_time_ms": 500}) as cluster, MongoClient(cluster.uri) as client:
        pallets = shard(client.freight.pallets)
        pallets.insert_many({"_id": n} for n in range(400))
        with ThreadPoolExecutor(2) as pool, pallets.watch(full_document="updateLookup", batch_size=1, max_await_time_ms=100) as stream:
            pallets.update_many({}, {"$set": {"checked": True}})
            events = [stream.next()]

            def take_until_an_empty_batch():
                events.extend(iter(stream.try_next, None))

            with paused([node["pid"] for node in cluster.processes(group="g1")]):
                resumed = pool.submit(pallets.watch, resume_after=stream.resume_token)
                pool.submit(take_until_an_empty_batch).result(20)
                time.sleep(1)
            resumed.result(60).close()
            events.extend(stream.next() for _ in range(400 - len(events)))
    assert sorted(event["fullDocument"]["_id"] for event in events) == list(range(400))


def test_a_polling_drivers_stream_outlasts_a_pause_of_every_node():
    with Cluster.running(groups=1) as cluster, MongoClient(cluster.uri, serverMonitoringMode="poll") as client:
        nodes = [node["pid"] for node in cluster.processes(kind="node")]
        client.freight.pallets.insert_one({"_id": 0})
        with ThreadPoolExecutor(1) as pool, client.freight.pallets.watch() as stream:
            event = pool.submit(stream.next)
            with paused(nodes):
                time.sleep(6)
            with MongoClient(cluster.uri) as writer:
                writer.freight.pallets.insert_one({"_id": 1})
            assert event.result(60)["documentKey"] == {"_id": 1}
