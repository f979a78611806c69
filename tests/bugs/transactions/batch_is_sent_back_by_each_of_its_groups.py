"""With no fault, a batch fails half done with error 462, if it waits for locks in three groups while its driver's pool is full.

Promise broken: docs/develop/transactions.md, "Error 462, once, which its driver retries unseen".

Cause: each group said whether the write had waited there before, so each could have it sent back once, and a driver has only two retries
(crates/router/src/runtime/links/lock_waits.rs)."""
from pymongo import UpdateOne

from _cluster import Cluster, run
from _full_pools import DOCKS, ONE_MORE, failures_in_a_crowd


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster:
        return failures_in_a_crowd(cluster, lambda docks: docks.bulk_write([UpdateOne({"_id": dock}, ONE_MORE) for dock in DOCKS]))


run(finding)
