"""A transaction is called committed in a cluster with one data group. That loses all its disks, is formed again, and has its loss accepted.
The transaction is then called aborted, where a larger cluster says that its outcome is unknown. Its writes went with the disks.

Cause: only the seats know which numbers may have committed before a loss (crates/router/src/transaction/old_numbers.rs), and a cluster's only
group has them all."""
import contextlib

from _cluster import Cluster, run
from _losses import lose, settled_status
from _outages import through


def finding():
    with Cluster(groups=1, cache_mib=128) as cluster, contextlib.ExitStack() as stack:
        client = through(cluster, timeoutMS=60_000)
        client.freight.create_collection("pallets")
        session = client.start_session()
        session.with_transaction(lambda _: client.freight.pallets.insert_one({}, session=session))
        transaction = session.session_id, session._transaction_id
        assert settled_status(client, *transaction) == "committed"

        lose(cluster, client, "g0", stack)
        status = settled_status(through(cluster, 1, timeoutMS=60_000), *transaction)
        return status == "aborted", f"its status was committed, and is {status}"


run(finding)
