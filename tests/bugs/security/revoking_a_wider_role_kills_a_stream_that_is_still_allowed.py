"""Taking `readAnyDatabase` from a user who also has `read` on `freight` kills their stream and their cursor there.

An operator narrows a consumer's rights in the safe order: the narrow role is granted first, and the wide one revoked afterwards. At no moment does the user lack the
right to read `freight`. Yet its waiting stream fails with `CursorKilled`, after which no driver resumes, and its open cursor is gone.

Promise broken: P136. docs/operate/security.md says that a user who loses a role loses the cursors "that have used a right which they no longer have".

Cause: `Rights::may` in crates/wire/src/access/rights.rs notes the right on every database, if the user has that, and not the one that the command needed."""
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import run
from _logins import GuardedCluster, attempt
from _streams import IS_CONTROL


def finding():
    with GuardedCluster(cache_mib=64) as cluster:
        root, reader = cluster.root, cluster.user("billing", "read@freight", "readAnyDatabase@admin", "read@other")
        root.freight.pallets.insert_many({"_id": id} for id in range(10))
        stream, cursor = reader.freight.pallets.watch(max_await_time_ms=15_000), reader.freight.pallets.find(batch_size=2)
        cursor.next()
        waiting = ThreadPoolExecutor().submit(attempt, lambda: stream.next()["documentKey"]["_id"])
        time.sleep(1)
        root.admin.command("revokeRolesFromUser", "billing", roles=[{"role": "read", "db": "other"} if IS_CONTROL else "readAnyDatabase"])
        time.sleep(1)
        root.freight.pallets.insert_one({"_id": "new"})
        assert reader.freight.pallets.find_one("new")
        seen = [f"error {it.code}" if isinstance(it, Exception) else it for it in (waiting.result(60), attempt(lambda: len(list(cursor))))]
        return seen != ["new", 9], f"the user can still read the collection; its stream gave {seen[0]}, and the rest of its cursor {seen[1]}"


run(finding)
