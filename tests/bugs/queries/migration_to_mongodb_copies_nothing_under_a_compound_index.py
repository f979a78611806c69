"""A migration to a small MongoDB replica set copies none of 4,000 documents of 1 kB, if an index has both their 100 tags and their summary of 200 letters.

There is no fault. MongoDB's cache is 256 MiB. This is migration_to_mongodb_copies_nothing_under_a_heavy_index.py with a compound index.

Promise: P119, that `migrate` copies documents and indexes either way.

Cause: `parts` (crates/backup/src/migrate/mirror.rs) bounds a transaction by its documents' bytes, which bounds the number of keys but not their size. A compound index
repeats its other fields in each key of an array, so 256 KiB of these documents make 5 MB of keys. The threads' transactions together overfill MongoDB's cache, and all stall.
The bound is also too loose for short keys: with 200 numbers in each document, an index of the tags alone stalled in two runs of four.

With CONTROL=1 there is no index. Release 0.3.0 finishes, in under a minute on a busy machine.
"""
import random
import subprocess

from _cluster import Cluster, run
from _streams import IS_CONTROL, Migration, Mongod

PATIENCE_S = 90


def finding():
    with Cluster(groups=1, cache_mib=64) as source, Mongod() as target:
        articles, chance = source.client().shop.articles, random.Random(1)
        if not IS_CONTROL:
            articles.create_index(["tags", "summary"])
        for _ in range(40):
            articles.insert_many({"summary": chance.randbytes(100).hex(), "tags": chance.sample(range(10**9), 100)} for _ in range(100))
        migration = Migration(source.uri, target.uri, source.temp)
        try:
            return migration.run("--cut-over", seconds=PATIENCE_S) != 0, migration.last_words()
        except subprocess.TimeoutExpired:
            counts = target.client(timeoutMS=20_000).admin.command("serverStatus")["transactions"]
            assert counts["totalStarted"] and not counts["totalCommitted"], "it was only slow"
            return True, f"none of its {counts['totalStarted']} transactions committed in {PATIENCE_S} s"


run(finding)
