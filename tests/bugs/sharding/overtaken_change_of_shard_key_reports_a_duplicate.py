"""An update that changes a shard key fails for good with a duplicate `_id`, though only one document ever had that `_id`.

Its router has deleted the document in one group, in a transaction of its own, and has yet to insert it in another. That
transaction is ended by a range move, which had copied the document to that same group earlier. The insert then meets the
document itself, and its error 11000 is given to the client in `writeErrors`, which no driver repeats.

It breaks "moving a range changes no answer" (P59), and promise 6: a pause may cost time, never a right answer. The
simulator's seed 232010112 found it at 9f17bf4, where the transaction was wounded while it waited for an election.

Cause: `deliver` (crates/router/src/write/rekey.rs) takes the insert's failure for the statement's, although the transaction
has lost the deletion on which that answer rests. It came with 0a24e63, which lets the insert follow a later route.
"""
import os
import signal
import time

import pymongo

from _cluster import Cluster, run, shard_by_range
from _late_messages import Background, until


def finding():
    with Cluster(groups=2, cache_mib=128, test_commands="true") as cluster:
        shard_by_range(cluster.client(), "freight.pallets", "site", 5)
        routers = cluster.routers()
        slow, quick = (pymongo.MongoClient("127.0.0.1", it["port"], retryWrites=False).freight.pallets for it in routers)
        slow.insert_many([{"_id": 4, "site": 0}, {"_id": 5, "site": 9}])

        slow.insert_many({"_id": id, "site": 1, "load": "x" * 100_000} for id in range(100, 300))
        admins = [it.database.client.admin for it in (slow, quick)]

        def hold_moves(admin, mode):
            admin.command("configureFailPoint", "holdMoveCopying", mode=mode, data={"namespace": "freight.pallets"})

        # The document is copied before the update takes its snapshot.
        hold_moves(admins[1], "alwaysOn")
        move = Background(lambda: admins[1].command("moveChunk", "freight.pallets", find={"site": 0}, to="g1"))
        until(lambda: admins[1].command("serverStatus")["parked"]["holdMoveCopying"], 30, "the move was not held")

        # A lock keeps the deletion waiting until its router has been paused.
        with quick.database.client.start_session() as session:
            session.start_transaction()
            quick.update_one({"_id": 4, "site": 0}, {"$set": {"held": True}}, session=session)
            update = Background(lambda: slow.update_one({"_id": 4}, {"$set": {"site": 6}}))
            time.sleep(0.3)
            os.kill(routers[0]["pid"], signal.SIGSTOP)
            try:
                session.abort_transaction()
                time.sleep(0.1)
                hold_moves(admins[1], "off")
                if not isinstance(move.outcome(), dict):
                    raise RuntimeError("the range did not move")
            finally:
                os.kill(routers[0]["pid"], signal.SIGCONT)
        answer = update.outcome()
        if isinstance(answer, pymongo.errors.DuplicateKeyError):
            return True, f"the update got {answer.details['errmsg']}; the pallets are {list(quick.find({'_id': 4}))}"
        if isinstance(answer, Exception):
            raise answer
        return answer.modified_count != 1, f"the update changed {answer.matched_count} documents"


run(finding)
