"""A plain write in a full pool is sent back again by each group that its document moves to, until its driver gives the application error 462.

Eighty threads share a pool of eight and one document. Half run transactions on it, and half increment it with `findAndModify`.
The collection first stays put, and is then moved from group to group, with no fault. About one write in 10,000 fails, so a run can miss it.

Promises: such a write gets "error 462, once, which its driver retries unseen" (docs/develop/transactions.md), and a move gives an application no error (docs/operate/reshaping.md).

Cause, from reading the code: only a primary's memory says whether a write has waited before (shard/src/schedule/plain_waits.rs). A recipient or a new primary
takes each repeat for the first, and a driver repeats a write only twice.
"""
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run
from pymongo.errors import OperationFailure

POOL, THREADS, QUIET_S, MOVING_S = 8, 40, 8, 20
DOCK, ONE_MORE, SENT_BACK = {"_id": "north"}, {"$inc": {"booked": 1}}, 462


def crowd(docks, seconds, meanwhile):
    """Returns how many plain writes succeeded, and the errors of the rest."""
    end, written, refused = time.monotonic() + seconds, [], []

    def hold(session):
        docks.find_one_and_update(DOCK, ONE_MORE, session=session)
        time.sleep(0.005)

    def transact():
        with docks.database.client.start_session() as session:
            session.with_transaction(hold)

    def write():
        try:
            written.append(docks.find_one_and_update(DOCK, ONE_MORE))
        except OperationFailure as error:
            if error.code != SENT_BACK:
                raise
            refused.append(error.details["errmsg"])

    def repeat(work):
        while time.monotonic() < end:
            work()

    with ThreadPoolExecutor(2 * THREADS + 1) as threads:
        list(threads.map(repeat, [meanwhile] + [transact, write] * THREADS))
    return len(written), refused


def finding():
    with Cluster(groups=3) as cluster:
        admin, docks = cluster.client().admin, cluster.client(maxPoolSize=POOL).freight.docks
        docks.insert_one({**DOCK, "booked": 0})
        groups = itertools.cycle(["g0", "g1", "g2"])

        def move():
            admin.command("moveCollection", docks.full_name, toShard=next(groups))
            time.sleep(0.2)

        quiet, refused_quietly = crowd(docks, QUIET_S, lambda: time.sleep(0.2))
        moving, refused = crowd(docks, MOVING_S, move)
        line = f"error 462 reached {len(refused_quietly)} plain writes beside {quiet} that succeeded, and during moves {len(refused)} beside {moving}"
        return bool(refused_quietly or refused), "; ".join([line, *set(refused_quietly + refused)])


run(finding)
