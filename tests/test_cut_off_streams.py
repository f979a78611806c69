"""A change stream on a router that reaches no group."""

import pytest
import raw
from harness import Cluster, eventually

from drills.launcher import paused


@pytest.mark.parametrize("wait_ms", [100, 600_000])
def test_its_driver_is_told_to_resume_elsewhere(wait_ms):
    with Cluster.running(groups=1) as cluster, raw.Connection(cluster.ports[0]) as connection:
        opened = connection.command("shop", {"aggregate": "orders", "pipeline": [{"$changeStream": {}}], "cursor": {}})
        more = {"getMore": opened["cursor"]["id"], "collection": "orders", "maxTimeMS": wait_ms}
        with paused([node["pid"] for node in cluster.processes(kind="node")]):
            labels = eventually(lambda: connection.command("shop", more).get("errorLabels"), "the stream fails")
        assert labels == ["ResumableChangeStreamError"]
