"""A change stream on a router that reaches no group."""

import contextlib

from harness import Cluster, eventually

from drills.launcher import paused


def test_its_driver_is_told_to_resume_elsewhere():
    with Cluster.running(groups=1) as cluster, cluster.router(0) as client, contextlib.ExitStack() as silence:
        session = client.start_session()
        cursor = client.shop.command("aggregate", "orders", pipeline=[{"$changeStream": {}}], cursor={}, session=session)["cursor"]["id"]
        silence.enter_context(paused([node["pid"] for node in cluster.processes(kind="node")]))

        def more():
            return client.shop.command("getMore", cursor, collection="orders", maxTimeMS=100, session=session, check=False)

        assert eventually(lambda: more().get("errorLabels"), "the stream fails") == ["ResumableChangeStreamError"]
