"""A user who reads a change stream can make another user's `transactionStatus` fail with error 13, for good, where it said `aborted`.

The stream shows the session ID of the clerk's first transaction. Its reader, who has only the role `read`, begins a transaction under that ID.
The clerk asks about its own aborted transaction in its own session, as docs/operate/security.md advises, and is now told that the session "may be
another user's". So is the operator. With CONTROL=1 the reader uses an ID of its own.

Promises broken: P27 (the answer never changes), P137, and docs/operate/security.md: "Two users who send the same session ID have two separate sessions."

Cause: `status_for` refuses unless everyone who has used the ID is the asker, even if it is asked in the session itself.
That was out of others' reach until 792b33d8, since events showed only a hash of the ID."""
import uuid

from bson import Binary, Int64

from _cluster import run
from _logins import GuardedCluster, Wire, attempt
from _roles import IS_CONTROL


def finding():
    with GuardedCluster() as cluster:
        cluster.root.freight.create_collection("orders")
        clerk, reader = cluster.user("clerk", "readWrite@freight"), cluster.user("reader", "read@freight")
        with reader.freight.orders.watch() as stream, clerk.start_session() as session:
            with session.start_transaction():
                clerk.freight.orders.insert_one({"_id": 1}, session=session)
            event = stream.next()
            session.start_transaction()
            clerk.freight.orders.insert_one({"_id": 2}, session=session)
            session.abort_transaction()

            def statuses():
                asked = {"transactionStatus": 1, "sessionId": session.session_id, "transactionNumber": Int64(event["txnNumber"] + 1)}
                ways = [lambda: clerk.admin.command(asked, session=session)["status"], lambda: cluster.root.admin.command(asked)["status"]]
                return [getattr(answer, "code", answer) for answer in map(attempt, ways)]

            assert (before := statuses()) == ["aborted"] * 2, before
            lsid = {"id": Binary.from_uuid(uuid.uuid4())} if IS_CONTROL else event["lsid"]
            statement = {"find": "orders", "lsid": lsid, "txnNumber": Int64(1), "startTransaction": True, "autocommit": False, "$db": "freight"}
            Wire(cluster, "reader").command(statement)
            after = statuses()
        return after != before, f"the clerk and the operator were told {before}, and after the reader's transaction {after}"


run(finding)
