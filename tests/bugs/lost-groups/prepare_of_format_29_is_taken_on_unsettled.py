"""A cluster of format 29 opens with transactions still prepared. If one of their groups is then lost, what it had refused commits in the rest.

The recorded cluster of tests/format_29 has one that must commit and one that must abort. This build must refuse it, also after the nodes that
hold neither have been started. Once the operator consents, it must settle both, and open all the rest.

Cause: the others cannot tell such a transaction from one that was acknowledged, and only the manual said to let them settle first.
"""
import contextlib
import os
import sys
import tempfile
from pathlib import Path

from _cluster import BINARY, ClusterError, require, run

sys.path.append(str(Path(__file__).resolve().parents[2]))
from harness import status
from record_format import ADMIN, PORTS, contents, fixture_of
from test_stored_formats import expected_of, pass_check_of_prepares, unpacked


def finding():
    os.environ["WAYBILL_ADMIN_PASSWORD"] = ADMIN["password"]
    expected = expected_of(fixture_of(29))
    with tempfile.TemporaryDirectory(prefix="finding-") as directory, unpacked(fixture_of(29), PORTS[29], Path(directory)) as cluster:
        cluster.binary = BINARY
        # An operator with many machines starts each by itself.
        for node in cluster.processes(kind="node"):
            with contextlib.suppress(ClusterError):
                cluster.run("start", node["name"])
        started = {node["group"] for node in cluster.processes(kind="node") if node["pid"]}
        assert "catalog" in started, "no node started, so none has marked its directory"
        if started != {"catalog"}:
            return True, f"members of {sorted(started - {'catalog'})} started with prepares of format 29"
        cluster.down()

        pass_check_of_prepares(cluster.directory)
        cluster.run("up", "--detach")
        require(lambda: all(node.get("prepared") == 0 for node in cluster.processes(kind="node")), "them to be settled")
        cluster.run("finalize")
        with cluster.router(0, **ADMIN) as client:
            statuses = [status(client, it["id"]) for it in expected["outcomes"]]
            is_whole = contents(client.freight) == expected["collections"] and statuses == [it["status"] for it in expected["outcomes"]]
        return not is_whole, f"it was refused until the operator consented; then the statuses were {statuses}, and all was there: {is_whole}"


run(finding)
