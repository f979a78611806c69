"""While a user with readWrite inserts `_id`s of 60 KB, each member of the group takes far more memory than it is sized for.

It is given back at a restart. The further compactions fall behind, the more it is.

Promise broken: docs/operate/deploying.md sizes a member at "`cache_mib` and 0.5 GiB".
Cause: RocksDB's index of a file repeats such keys whole. A compaction holds the top-level index of every level-0 file that it reads,
and crates/rocks/src/long_keys.cc is not asked about files that are merged within level 0.
"""
import random

from _cluster import Cluster, peak_mib, run

DOCUMENTS, CACHE_MIB = 8000, 128


def finding():
    with Cluster(groups=1, cache_mib=CACHE_MIB) as cluster:
        things, numbers = cluster.client().shop.things, random.Random(1).sample(range(DOCUMENTS), DOCUMENTS)
        for first in range(0, DOCUMENTS, 50):
            things.insert_many({"_id": "x" * 60_000 + f"{number:05}"} for number in numbers[first : first + 50])
        peaks = [peak_mib(node["pid"]) for node in cluster.nodes("g0")]
        return max(peaks) > CACHE_MIB + 512, f"with cache_mib={CACHE_MIB}, {DOCUMENTS} long _ids took the members to {peaks} MiB"


run(finding)
