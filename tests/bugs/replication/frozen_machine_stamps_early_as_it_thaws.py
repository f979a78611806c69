"""A router's machine is frozen, and both of its clocks stand still, as a paused virtual machine's can. A lease is renewed with `$$NOW`
as it thaws, and is stamped with the time at which it froze. A TTL index then deletes it early. A second later, stamps are right again.

This breaks docs/develop/indexes.md: "No one machine's clock expires anything early".

Cause: a slow clock is corrected by its witnesses' last readings, which are carried forward by the machine's own stopwatch
(crates/protocol/src/clock_peers.rs). Until it has heard them again, nothing on the machine shows that any time has passed. Needs libfaketime."""
import datetime
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run
from _fast_clocks import restart_ahead
from _outages import through

FROZEN_S = 3
ROUNDS = 5
# What the stamp may lack, and expiry allows for.
SLACK = datetime.timedelta(seconds=1)


def finding():
    with Cluster(groups=1, cache_mib=128) as cluster:
        lag = os.path.join(cluster.temp, "lag")

        def set_lag(seconds):
            with open(lag + ".new", "w") as file:
                file.write(f"-{seconds}s\n")
            os.replace(lag + ".new", lag)

        set_lag(0)
        restart_ahead(cluster, cluster.routers()[0], {"FAKETIME_TIMESTAMP_FILE": lag, "FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "0"})
        leases, router = through(cluster, 0).freight.leases, cluster.routers()[0]["pid"]
        leases.insert_one({"_id": "dock-7"})
        for round in range(1, ROUNDS + 1):
            with ThreadPoolExecutor(1) as threads:
                os.kill(router, signal.SIGSTOP)
                try:
                    time.sleep(FROZEN_S)
                    set_lag(FROZEN_S * round)
                    sent = datetime.datetime.now(datetime.timezone.utc)
                    renewal = threads.submit(leases.update_one, {"_id": "dock-7"}, [{"$set": {"renewedAt": "$$NOW"}}])
                    time.sleep(0.1)
                finally:
                    os.kill(router, signal.SIGCONT)
                renewal.result()
            early = sent - leases.find_one()["renewedAt"].replace(tzinfo=datetime.timezone.utc)
            if early > SLACK:
                return True, f"in round {round}, the renewal was stamped {early.total_seconds():.1f} s before it was sent"
            time.sleep(1)
        return False, f"all {ROUNDS} renewals had the right time"


run(finding)
