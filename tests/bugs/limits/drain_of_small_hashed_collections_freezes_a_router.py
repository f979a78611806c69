"""While a group is drained, a thousand small hashed collections freeze a router for seconds at a time, and the drain takes quadratic time. No fault is needed.

An idle cluster has 1,000 empty collections that are sharded by a hash, as `import --shard-key` or a collection for each customer leaves them. After `removeShard`,
the balancer's router keeps some of its connections waiting for seconds, even for a `ping`, round after round. The drain moves about one collection a second, and
has no `note` and no `secondsLeft`. With 50 KB in each collection it is about a hundred times faster.

Promises: P65, and "How long it takes" (docs/operate/reshaping.md), which counts only bytes; "What applications see of a move" there.

Cause: under 32 KiB a hashed collection is weighed by `expected_samples` (crates/catalog), which encodes 4,096 hashes afresh. `Outlook::new` in
crates/router/src/reshape/plan.rs calls it for every such collection, in both `remember` and `consider_moves`, in every round, and `round` never yields.
`go_on_draining` does it once more, until the round's time is up. `balancerStatus` pays the same through `Census::astray`.
This is drain_of_many_collections_takes_quadratic_time.py again, for another kind of collection.

With CONTROL=1 each collection has 50 KB. Release 0.3.0 has it too.
"""
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo

from _cluster import Cluster, run
from _reshape import IS_CONTROL

COLLECTIONS, WATCHED_S, CONNECTIONS_EACH = 1000, 18, 8


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster, ThreadPoolExecutor(2 * CONNECTIONS_EACH) as pool:
        client = cluster.client()

        def make(number):
            client.admin.command("shardCollection", f"freight.customer_{number}", key={"_id": "hashed"})
            if IS_CONTROL:
                client.freight[f"customer_{number}"].insert_many({"text": "x" * 1000} for _ in range(50))

        def slowest_ping(router):
            slowest = 0
            while (began := time.monotonic()) < end:
                router.admin.command("ping")
                slowest = max(slowest, time.monotonic() - began)
                time.sleep(0.05)
            return slowest

        list(pool.map(make, range(COLLECTIONS)))
        routers = [pymongo.MongoClient("127.0.0.1", cluster.port + place % 2) for place in range(2 * CONNECTIONS_EACH)]
        end = time.monotonic() + WATCHED_S
        pings = pool.map(slowest_ping, routers)
        client.admin.command("removeShard", "g0")
        slowest = max(pings)
        reply = client.admin.command("removeShard", "g0")
        moved = COLLECTIONS - reply.get("remaining", {}).get("chunks", 0)
        line = f"in {WATCHED_S} s the drain moved {moved} of {COLLECTIONS} ranges, with the note {reply.get('note')}; a ping took {slowest:.1f} s"
        return moved < COLLECTIONS / 5 or slowest > 2, line


run(finding)
