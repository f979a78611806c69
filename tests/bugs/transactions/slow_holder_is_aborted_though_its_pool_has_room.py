"""A transaction is slow to commit, and forty plain writes of its own client wait for its document. It is aborted after 5 to 10 s.

The driver's pool of 100 has room, and the client's reads are answered all the while. A router takes the holder's connection for a full pool of one,
since it has shared no session with the others. The transaction should commit, as it does in MongoDB.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run
from pymongo.errors import OperationFailure

WRITERS, IDLE_S = 40, 12
DOCK, ONE_MORE = {"_id": "north"}, {"$inc": {"booked": 1}}


def finding() -> tuple[bool, str]:
    with Cluster(groups=1) as cluster, ThreadPoolExecutor(WRITERS) as threads:
        client = cluster.client()
        docks = client.freight.docks
        docks.insert_one({**DOCK, "booked": 0})
        with client.start_session() as session:
            session.start_transaction()
            docks.find_one_and_update(DOCK, ONE_MORE, session=session)
            for _ in range(WRITERS):
                threads.submit(docks.find_one_and_update, DOCK, ONE_MORE)
            for _ in range(IDLE_S):
                time.sleep(1)
                docks.find_one()
            try:
                session.commit_transaction()
            except OperationFailure as error:
                return True, f"after {IDLE_S} s the commit got {error.details['errmsg']!r}"
        return False, f"it committed after {IDLE_S} s"


run(finding)
