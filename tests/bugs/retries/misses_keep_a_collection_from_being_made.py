"""While one group elects, clients that keep sending retryable updates to a collection that does not exist can keep the insert that
would make it waiting until the election ends, although it needs nothing of that group. This is against the README's fifth promise.

Cause: each such update revises the name's entry, and a new collection is stored only over the revision that was read before its
receipts were passed on (crates/router/src/write/missing.rs)."""
import threading
import time

from _cluster import Cluster, run
from _outages import PATIENCE_S, electing, is_served, require_served, through

POLLERS = 400


def finding():
    with Cluster(groups=3, cache_mib=128) as cluster:
        workers, producer = through(cluster, 0, maxPoolSize=POLLERS).freight, through(cluster, 1).freight
        stop = threading.Event()

        def poll(delay):
            time.sleep(delay)
            while not stop.is_set():
                workers.jobs.update_one({"state": "new"}, {"$set": {"state": "taken"}})

        pollers = [threading.Thread(target=poll, args=(number / POLLERS,)) for number in range(POLLERS)]
        with electing(cluster, "g2"):
            try:
                [poller.start() for poller in pollers]
                time.sleep(2)
                require_served(lambda: producer.other.insert_one({}), "an insert that makes another collection")
                began = time.monotonic()
                was_served = is_served(lambda: producer.jobs.insert_one({"state": "new"}))
                took = time.monotonic() - began
            finally:
                stop.set()
        [poller.join() for poller in pollers]
        if was_served:
            return False, f"the insert took {took:.1f} s"
        return True, f"the insert waited over {PATIENCE_S} s for an unrelated group's election"


run(finding)
