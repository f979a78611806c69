"""A rolling restart of two routers ends a Go application's change stream for good, if the application is handling an event when its router leaves.

The application has the stock driver with default settings, names both routers, and does nothing but follow one collection. It spends a fifth of a second on each event, and five come in a second.
Its `Next` returns false with "connection pool was cleared". With one router, the drain's refusal of any other command does the same.

Promise broken: P224, that a rolling restart gives no error to an application that names two routers, and P143, that the stock Go driver works unchanged. The manual excepts a cursor that outlasts
the drain, but every stream does, and is meant to resume.

Cause: two things together.
- A leaving router serves a stream's `getMore` to the last, and does not wait for streams (`is_new_work` in crates/wire/src/leaving.rs). It counts on the broken connection to have the driver resume.
  It could have sent the stream away with a resumable error while it was steering.
- Once the router has gone, the driver's pool for it is paused. Driver 2.11 sends a `getMore` straight to that pool, and takes the refusal for a server's error without the label that allows resuming
  (`checkOut` in x/mongo/driver/topology/pool.go, and `isResumableError`). So a stream resumes only if a `getMore` happens to be under way.

CONTROL=1 leaves out the restart. It needs Go."""
import time

from _clients import IS_CONTROL
from _cluster import run
from _slow_go_consumer import judge_streams


def restart_routers(cluster, _):
    if IS_CONTROL:
        time.sleep(20)
    else:
        cluster.cli("restart", *(router["name"] for router in cluster.routers()))


run(lambda: judge_streams(restart_routers))
