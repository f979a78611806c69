"""A retryable insert is applied, its reply is lost, and its collection is dropped. Its client is frozen until the catalog has let go of
the dropped name (60 to 90 minutes, here a few seconds). Its retry, with a fresh cluster time, is then applied again in a new collection
of that name, if that one is in another group.

docs/reference/guarantees.md says "Each statement is applied once, however often it is sent". It also asks drivers to retry within 30 minutes, as
MongoDB does, so this is outside what the README promises.

Cause: only the dropped name's entry says which groups know the expired session (crates/router/src/ddl/forget.rs)."""
import time

from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _outages import through

SPEEDUP = 900
STEP_S = 30 * 60 / SPEEDUP
# New collections are dealt to the groups in turn. With an odd number of names, each is made again in the other group.
NAMES = ["invoices", "receipts", "refunds"]
TRIES = 3


def finding():
    with Cluster(groups=2, cache_mib=128, test_commands="true", test_expiry_speedup=SPEEDUP, history_s=9000) as cluster:
        db, sessions = through(cluster, 0).freight, {name: Session(cluster) for name in NAMES}

        def insert(name):
            sessions[name].send(0, "admin", {"ping": 1})
            return sessions[name].numbered(0, "freight", {"insert": name, "documents": [{"_id": 0}]})

        for name in NAMES:
            assert is_applied(insert(name))
            db[name].drop()
        for _ in range(TRIES):
            time.sleep(5 * STEP_S)
            for name in NAMES:
                insert(name)
            if again := [name for name in NAMES if db[name].count_documents({})]:
                return True, f"the retries put their documents back in {again}, which had been dropped"
        return False, "no retry was applied"


run(finding)
