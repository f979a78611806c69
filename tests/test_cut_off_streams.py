"""A change stream on a router that reaches no group."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import raw
from harness import Cluster, eventually
from pymongo import MongoClient

from drills.launcher import paused


@pytest.mark.parametrize("wait_ms", [100, 600_000])
def test_its_driver_is_told_to_resume_elsewhere(wait_ms):
    with Cluster.running(groups=1) as cluster, raw.Connection(cluster.ports[0]) as connection:
        opened = connection.command("shop", {"aggregate": "orders", "pipeline": [{"$changeStream": {}}], "cursor": {}})
        more = {"getMore": opened["cursor"]["id"], "collection": "orders", "maxTimeMS": wait_ms}
        with paused([node["pid"] for node in cluster.processes(kind="node")]):
            labels = eventually(lambda: connection.command("shop", more).get("errorLabels"), "the stream fails")
        assert labels == ["ResumableChangeStreamError"]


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
