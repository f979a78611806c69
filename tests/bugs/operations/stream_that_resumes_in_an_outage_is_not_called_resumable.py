"""A stream that resumes during an outage gets error 6 without the label `ResumableChangeStreamError`. Socket.IO's adapter then discards its token, and loses messages in silence.

MongoDB labels such an error of a stream's `aggregate`, as it does one of its `getMore`. The adapter takes any other server's error for lost history, and starts again from now.
In a run with the real adapter, g1 had no primary for 75 s and the routers were restarted meanwhile. Its collection was in g0: 2,916 broadcasts were stored, and 397 were
ever delivered. With no restart, and so no `aggregate`, all were. This script gets the same error sooner, by pausing every node. With CONTROL=1 it fails a `getMore` instead.

Promises broken: P83 (Socket.IO works unchanged), P85 and P96.

Cause: `run` in crates/wire/src/dispatch.rs sets `is_watching` only for `getMore`. 0.3.0 labelled neither."""
import time

from pymongo.errors import ConnectionFailure, OperationFailure

from _cluster import Cluster, paused, run
from _outages import through
from _streams import IS_CONTROL


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        freight = through(cluster, retryReads=False).freight
        session = freight.client.start_session()

        def watch(**options):
            return freight.command("aggregate", "events", pipeline=[{"$changeStream": options}], cursor={}, session=session)["cursor"]

        cursor = watch()
        with paused([node["pid"] for node in cluster.processes(kind="node")]):
            try:
                cursor = cursor if IS_CONTROL else watch(resumeAfter=cursor["postBatchResumeToken"])
                began = time.monotonic()
                freight.command("getMore", cursor["id"], collection="events", maxTimeMS=20_000, session=session)
            except ConnectionFailure:
                return False, "the connection was closed, after which drivers resume"
            except OperationFailure as error:
                labels = error.details.get("errorLabels", [])
                return "ResumableChangeStreamError" not in labels, f"the stream got error {error.code}, with the labels {labels}"
        raise TimeoutError(f"no error came in {time.monotonic() - began:.0f} s")


run(finding)
