"""With logins on, an ordinary user asks `transactionStatus` about another user's transaction, whose first statement has not reached the
cluster yet. The answer is `aborted`, and the transaction then commits. So a job with a login of its own, which is handed the ID early,
may run the work again.

One ID has two settled answers, against the README's fourth promise. A refusal would do, and so would a commit that fails.

Cause: the question is taken to be about the asker's own session, whose first statement may have been lost, and only that one is
fenced (crates/router/src/transaction/status.rs; journal/bugs/security/bug-status_says_aborted_to_another_user.md)."""
from bson import Int64

from _cluster import run
from _logins import GuardedCluster, attempt


def finding():
    with GuardedCluster() as cluster:
        billing, audit = (cluster.user(name, "readWrite@freight") for name in ("billing", "audit"))
        invoices = billing.freight.create_collection("invoices")
        with billing.start_session() as session:
            session.start_transaction()
            id = {"sessionId": session.session_id, "transactionNumber": Int64(session._transaction_id)}
            told = attempt(lambda: audit.admin.command({"transactionStatus": 1, **id})["status"])
            attempt(lambda: (invoices.insert_one({"cents": 100}, session=session), session.commit_transaction()))
        stored = invoices.count_documents({})
        return told == "aborted" and stored > 0, f"another user was told {told}, and the transaction then stored {stored} invoice"


run(finding)
