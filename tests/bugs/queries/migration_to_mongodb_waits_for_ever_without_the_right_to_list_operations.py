"""`migrate --cut-over` to a MongoDB that stands alone never begins, if its user may write and administer every database but not list others' operations.

The user has `readWriteAnyDatabase` and `dbAdminAnyDatabase`. The first run copies and follows, and is stopped as the manual says. No connection of its is left.
The cut-over cannot ask whether that run has a change on its way, so it exits 1, and names the role `clusterMonitor`.
With a replica set, the same follows any run that was stopped in the middle of a change, such as an index's build.

Promise broken: P120, that a killed migration resumes. The manual names no such right, and `--check` passes. 0.3.0 cuts over.

Cause: `check_over` (crates/backup/src/client/in_flight.rs) asks `$currentOp` with `allUsers`, which takes the action `inprog`.
Without that, a user is shown no idle connection.

With CONTROL=1 the user has `clusterMonitor` too.
"""
from _cluster import Cluster, poll, run
from _mongodb_with_logins import mongodb_with_logins
from _streams import IS_CONTROL, Migration


def finding():
    roles = ["readWriteAnyDatabase", "dbAdminAnyDatabase"] + ["clusterMonitor"] * IS_CONTROL
    with Cluster(groups=1, cache_mib=64) as source, mongodb_with_logins(roles) as (uri, root):
        invoices, migration = source.client().freight.invoices, Migration(source.uri, uri, source.temp)
        invoices.insert_one({"_id": 1})
        with migration.following() as process:
            process.terminate()
            process.wait()
        invoices.insert_one({"_id": 2})
        with migration.started("--cut-over") as process:
            poll(lambda: process.poll() is not None, 20)
            code = process.poll()
        return code != 0, f"the cut-over's exit status is {code}, and the target has {root.freight.invoices.distinct('_id')}: {migration.last_words()}"


run(finding)
