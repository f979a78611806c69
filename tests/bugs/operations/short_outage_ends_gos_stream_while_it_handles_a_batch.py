"""A pause of four seconds in the nodes ends a Go application's change stream for good, if the application is working through a batch when it begins.

The application has the stock driver with default settings, and does nothing but follow one collection, so its pool is never full. It is three seconds behind. Its `Next` returns false with "connection pool was cleared".

Promise broken: P51, "a short outage of every node ends no driver's change stream", and P154, by which streams return empty batches and then go on.

Cause: a cut-off router fails the monitor's `hello` (`await_change` in crates/wire/src/commands/handshake.rs), and the driver pauses its pool. Driver 2.11 sends the next `getMore` straight to that pool, and takes the refusal
for a server's error without the label that allows resuming (`checkOut` in x/mongo/driver/topology/pool.go, and `isResumableError`). So it never tries to resume. That differs from
`short_outage_ends_the_stream_of_a_busy_client`, in which the resumption fails, and this is no race.

CONTROL=1 leaves out the pause. It needs Go."""
import time

from _clients import IS_CONTROL
from _cluster import paused, run
from _slow_go_consumer import judge_streams


def pause_nodes(cluster, scans):
    nodes = [node["pid"] for node in cluster.processes(kind="node")]
    with scans.database.client.start_session() as session:
        session.with_transaction(lambda session: scans.insert_many([{} for _ in range(15)], session=session))
    time.sleep(0.5)
    with paused([] if IS_CONTROL else nodes):
        time.sleep(4)


run(lambda: judge_streams(pause_nodes))
