"""A router that starts while the catalog's disks are full refuses every transaction and retryable write, to groups that have plenty of room.

Other files take all but 8 MiB of the catalog's three disks. Both routers go on committing in g0. Router 1 is then killed, and started again.
It answers `hello` and reads, so drivers choose it. But each insert gets error 14031, and each commit is aborted with "This group's disks are
nearly full", until the catalog has room. Router 0 still commits. Release 0.3.0 served these. In the control the router is not restarted.

Promise broken: P46 (docs/operate/runbooks.md, WaybillDiskFull), that a full group refuses its own writes. That page lists what else a full catalog
stops: changes to collections, and retryable writes to views and missing collections. docs/reference/guarantees.md says only that a router's first commit
waits for a catalog which has no primary.

Cause: `check_registered` in crates/router/src/commit/witnesses.rs lets no number commit until the router's own document is in the catalog.
That write may use the reserve, but not its last 32 MiB, and its error is passed on to the client. It needs root; see _power.py."""
import os
import signal

from pymongo.errors import OperationFailure

from _cluster import require, run
from _outages import through
from _power import ClusterOnDisks

IS_CONTROL = os.environ.get("CONTROL") == "1"


def refusals(client):
    def commit():
        with client.start_session() as session, session.start_transaction():
            client.freight.pallets.insert_one({}, session=session)

    assert client.freight.pallets.find_one()
    refused = []
    for name, request in (("an insert", lambda: client.freight.pallets.insert_one({})), ("a transaction", commit)):
        try:
            request()
        except OperationFailure as error:
            if "nearly full" not in str(error):
                raise
            refused.append(f"{name} ({error.code})")
    return refused


def finding():
    with ClusterOnDisks(groups=1, cache_mib=64) as cluster:
        through(cluster).freight.pallets.insert_one({})
        assert not refusals(through(cluster, 1))
        for member in cluster.nodes("catalog"):
            cluster.disks[member["name"]].fill(leaving_mib=8)
        require(lambda: all(member.get("disk_full") for member in cluster.nodes("catalog")), "the catalog to be full")
        require(lambda: cluster.primary("catalog")["refuses_writes"], "the catalog to refuse writes")
        if not IS_CONTROL:
            router = cluster.routers()[1]
            os.kill(router["pid"], signal.SIGKILL)
            require(lambda: not cluster.routers()[1]["pid"], "the router to end")
            cluster.cli("start", router["name"])
        assert not refusals(through(cluster, 0))
        refused = refusals(through(cluster, 1))
        return bool(refused), f"with only the catalog full, router 1 refused {' and '.join(refused) or 'nothing'} in g0"


run(finding)
