"""With `maxAdaptiveRetries=0`, a plain write that waits for a lock fails with error 462 while its driver's pool is full. A few of those have been applied.

Promise broken: docs/reference/guarantees.md, "A write outside a transaction queues for a busy document". In 0.4.0 it went on waiting.

Cause: the router sends a write back if the handshake announced `backpressure` (`place_of` in crates/wire/src/pools/mod.rs). A driver announces that even if it has been
told to repeat nothing after an overload. The error's labels are true: the write may be sent again under its number."""
from _cluster import Cluster, run
from _full_pools import DOCKS, ONE_MORE, failures_in_a_crowd


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster:
        return failures_in_a_crowd(cluster, lambda docks: docks.update_one({"_id": DOCKS[0]}, ONE_MORE), maxAdaptiveRetries=0)


run(finding)
