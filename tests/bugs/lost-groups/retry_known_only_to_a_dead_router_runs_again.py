"""A retryable write runs a second time, if only a dead router and a lost group knew of it.

An upsert is acknowledged. Its router is killed, and the cluster's only group is lost. The client has by then seen a later cluster time, as any
driver would have, and sends the write again under its number. It is applied, where it should fail with `OutcomeUnknown`. Its first effect went with the group.
The control leaves the router alive. A new session's first write, which differs only in its random ID, must be served in both.

Promise broken: P58, that after a loss an earlier write never runs again.

Cause: nothing that is left knows of the number; see journal/bugs/lost-groups/bug-retry_known_only_to_a_dead_router_runs_again.md."""
import contextlib

from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _fates import IS_CONTROL
from _losses import lose
from _members import kill
from _outages import through

CHARGE = {"update": "invoices", "updates": [{"q": {"_id": 1}, "u": {"$inc": {"cents": 100}}, "upsert": True}]}


def charges(session):
    session.send(0, "freight", {"find": "invoices"})
    return is_applied(session.numbered(0, "freight", CHARGE))


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client, session, router = through(cluster, 1), Session(cluster), cluster.routers()[0]
        client.freight.invoices.insert_one({})
        assert charges(session)
        if not IS_CONTROL:
            kill(cluster, router)
            cluster.cli("start", router["name"])
        lose(cluster, client, "g0", stack)
        through(cluster, 0).freight.invoices.insert_one({})
        assert charges(Session(cluster)), "a new session is refused"
        is_repeated = charges(session)
        return is_repeated, f"the retry was {'applied again' if is_repeated else 'refused'}"


run(finding)
