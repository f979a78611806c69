"""A migration to a small MongoDB replica set copies none of 3,000 documents of 10 kB, if each has 400 keys in an index. It fails after four minutes.

The error is "the transaction exceeded the configured 'transactionLifetimeLimitSeconds'" (290). There is no fault. MongoDB's cache is 256 MiB; with 1 GiB it stalls too. `--threads 1` gets round it.

Promise: P119, that `migrate` copies documents and indexes either way.

Cause: each thread's batch of up to 500 documents is now one transaction (crates/backup/src/client/transactions.rs). Together they hold more dirty data than MongoDB's
cache allows, so all stall. `commit_each` halves a batch only at error 388, which MongoDB does not give here. Outside a transaction MongoDB commits a batch in parts.

With CONTROL=1 there is no index. Release 0.3.0 finishes in about 16 s.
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
            articles.create_index("tags")
        for _ in range(30):
            articles.insert_many({"tags": [f"tag-{chance.randrange(10**9):012}" for _ in range(400)]} for _ in range(100))
        migration = Migration(source.uri, target.uri, source.temp)
        try:
            return migration.run("--cut-over", seconds=PATIENCE_S) != 0, migration.last_words()
        except subprocess.TimeoutExpired:
            counts = target.client(timeoutMS=20_000).admin.command("serverStatus")["transactions"]
            assert counts["totalStarted"] and not counts["totalCommitted"], "it was only slow"
            return True, f"none of its {counts['totalStarted']} transactions committed in {PATIENCE_S} s"


run(finding)
