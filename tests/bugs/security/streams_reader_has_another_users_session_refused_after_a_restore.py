"""A user takes another's session ID from a change stream, and makes one retryable write under it, in their own database, with a huge number.

After a later backup is restored, every transaction of the other user's session fails with error 225, whatever its number.
With CONTROL=1 the write has an ID of its own.

Promise broken: P137, and docs/operate/security.md: "Two users who send the same session ID have two separate sessions."

Cause: `check_unreached`, in crates/router/src/replays/outcomes.rs, takes the highest number of all who have used the ID.
That was out of others' reach until 792b33d8, since events showed only a hash of the ID."""
import os
import subprocess
import uuid

from bson import Binary, Int64

from _cluster import BINARY, run
from _logins import GuardedCluster, Wire, attempt
from _roles import IS_CONTROL


def finding():
    with GuardedCluster() as cluster:
        cluster.root.freight.create_collection("orders")
        clerk, reader = cluster.user("clerk", "readWrite@freight"), cluster.user("reader", "read@freight", "readWrite@reports")
        session, backup = clerk.start_session(), os.path.join(cluster.temp, "backup")

        def order():
            with session.start_transaction():
                clerk.freight.orders.insert_one({}, session=session)

        with reader.freight.orders.watch() as stream:
            order()
            lsid = {"id": Binary.from_uuid(uuid.uuid4())} if IS_CONTROL else stream.next()["lsid"]
        assert Wire(cluster, "reader").command({"insert": "notes", "documents": [{}], "lsid": lsid, "txnNumber": Int64(10**9), "$db": "reports"})["ok"]
        for arguments in (["backup", "--out", backup], ["restore", "--from", backup, "--drop"]):
            subprocess.run([BINARY, *arguments, "--uri", cluster.address_of("admin")], capture_output=True, check=True)
        answers = [getattr(attempt(order), "code", "ok") for _ in range(4)]
        return answers[-1] == 225, f"after the restore the clerk's transactions gave {answers}"


run(finding)
