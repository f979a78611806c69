"""Transactions move one document back and forth between two collections, so the database always holds exactly one. `dbStats` sometimes
says that it holds none, or two. It is right again as soon as they stop.

docs/reference/compatibility.md calls the figures exact, and a reader should see all of a transaction or none.

Cause: crates/wire/src/commands/statistics.rs `db_stats` measures one collection after another, each at its own time. For the same reason it
misses one that is renamed meanwhile. `collStats` of over 100,000 documents can count half of a transaction too, since each group gives its latest tally."""
import threading
import time

from _cluster import Cluster, run


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster:
        client = cluster.client()
        here, there = client.freight.loading, client.freight.shipped
        here.insert_one({"_id": 1})
        client.freight.create_collection(there.name)
        stop = threading.Event()

        def move(session, source, target):
            source.delete_one({"_id": 1}, session=session)
            target.insert_one({"_id": 1}, session=session)

        def shuttle(source, target):
            with client.start_session() as session:
                while not stop.is_set():
                    session.with_transaction(lambda session: move(session, source, target))
                    source, target = target, source

        mover = threading.Thread(target=shuttle, args=(here, there))
        mover.start()
        counts, deadline = set(), time.monotonic() + 10
        try:
            while counts <= {1} and time.monotonic() < deadline:
                counts.add(client.freight.command("dbStats")["objects"])
        finally:
            stop.set()
            mover.join()
        return counts != {1}, f"dbStats counted {sorted(counts)} documents in a database that always had one"


run(finding)
