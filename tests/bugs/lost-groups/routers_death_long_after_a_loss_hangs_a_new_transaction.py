"""Long after a loss, a router's death makes `with_transaction` repeat a commit for two minutes and then fail, where it used to run the transaction again.

A cluster once had a router killed, and lost its only group. A new session commits a transaction. During its next, the router dies, before the commit is sent.
Every router then calls the commit unknown, until the driver gives up. That goes on for every such transaction until an operator runs `forgetUnknownOutcomes`,
which neither the error nor the runbook of a lost group (docs/operate/runbooks.md, docs/operate/backups.md) mentions.

Promise: P4. docs/reference/guarantees.md used to promise a status if the "session has committed a transaction with a lower number since the loss", and has been narrowed.

Cause: `may_precede_loss_of_claim_replicas` (crates/router/src/commit/loss_watermarks.rs) now takes no ID for new while a witness is lacking.

With CONTROL=1 the operator runs that command.
"""
import contextlib
import time

from bson import Int64

from _by_hand import Session, is_applied
from _cluster import Cluster, require, run
from _fates import IS_CONTROL
from _losses import lose
from _members import kill
from _outages import through

INSERT = {"insert": "pallets", "documents": [{}]}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client, router, session = through(cluster, 1), cluster.routers()[0], Session(cluster)
        through(cluster, 0).freight.pallets.insert_one({})
        kill(cluster, router)
        cluster.cli("start", router["name"])
        lose(cluster, client, "g0", stack)
        through(cluster, 0).freight.pallets.insert_one({})
        if IS_CONTROL:
            client.admin.command("forgetUnknownOutcomes")
        assert is_applied(session.start(0, "freight", INSERT)) and is_applied(session.end(0, "commit"))
        time.sleep(3)
        session.number = Int64(2)
        assert is_applied(session.start(0, "freight", INSERT))
        kill(cluster, router)

        def answer():
            reply = session.end(1, "commit")
            return reply["codeName"] in ("OutcomeUnknown", "NoSuchTransaction") and reply

        reply = require(answer, "an answer to the commit")
        is_dead_end = reply["codeName"] == "OutcomeUnknown" and "forgetUnknownOutcomes" not in reply["errmsg"]
        return is_dead_end, f"the commit got {reply['errorLabels']}: {reply['errmsg']}"


run(finding)
