"""Workers that take a queue's oldest job do a fraction of what they did on 0.5.0, if jobs are added by transactions across groups. No fault is needed.

Eight workers run `findOneAndUpdate({state: "ready"}, sort: {number: 1})` on an indexed backlog. Eight producers add jobs at its far end,
each in a transaction that also writes to another group, so no new job can be the answer. The same producers first write to another
collection of the queue's group, which gives the rate to compare with. On 0.5.0 the two rates are alike.

Every answer is right, so this is a slowing and no more. The fix's journal entry says that the router's search costs "two more rounds, and only then".

Cause: `may_have_missed` in crates/shard/src/serve/statement.rs asks only whether some newly prepared write matches the filter, and not whether
it could sort before the job that was found. Beside steady producers one always does, and a worker has always waited for an earlier one. So
nearly every take goes to `write_alone` in the router, where the workers find the same job, lose, and then take turns (`rivals.rs`).

CONTROL=1 has the producers write to the other collection both times.
"""
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run

SECONDS, BACKLOG, EACH = 4, 20_000, 8


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        db, numbers = client.freight, itertools.count(BACKLOG)
        client.admin.command("balancerStop")
        for name, group in (("jobs", "g0"), ("notes", "g0"), ("orders", "g1")):
            db[name].create_index([("state", 1), ("number", 1)])
            client.admin.command("moveCollection", f"freight.{name}", toShard=group)
        db.jobs.insert_many({"state": "ready", "number": number} for number in range(BACKLOG))

        def taken_beside(target):
            end = time.monotonic() + SECONDS

            def add(session):
                target.insert_one({"state": "ready", "number": next(numbers)}, session=session)
                db.orders.insert_one({}, session=session)

            def produce():
                with client.start_session() as session:
                    while time.monotonic() < end:
                        session.with_transaction(add)

            def work():
                count = 0
                while time.monotonic() < end:
                    count += bool(db.jobs.find_one_and_update({"state": "ready"}, {"$set": {"state": "taken"}}, sort=[("number", 1)]))
                return count

            with ThreadPoolExecutor(2 * EACH) as pool:
                return sum(job.result() or 0 for job in [pool.submit(task) for task in [produce, work] * EACH])

        rounds = [(taken_beside(db.notes), taken_beside(db.notes if os.environ.get("CONTROL") else db.jobs)) for _ in range(3)]
    apart, beside = (sum(counts) // (3 * SECONDS) for counts in zip(*rounds, strict=True))
    return beside * 1.7 < apart, f"workers took {beside} jobs a second while jobs were being added, and {apart} while other documents were"


run(finding)
