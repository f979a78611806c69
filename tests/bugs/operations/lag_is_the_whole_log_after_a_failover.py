"""After a primary is killed, its successor reports the whole length of the log as its lag, though the dead member lacks only a few entries.

`cluster status` and the console show it, and `waybill_lag_entries` feeds `WaybillBackupLagging` (over 10,000). In a cluster of any age that is millions, so
an operator cannot tell from it whether the member will catch up from the log or must resync."""
import os
import signal
import time

from _cluster import Cluster, run


def finding():
    with Cluster(groups=1) as cluster:
        pallets = cluster.client().freight.pallets
        for n in range(2000):
            pallets.insert_one({"_id": n})
        time.sleep(1)
        primary = lambda: next(it for it in cluster.status()["processes"] if it.get("group") == "g0" and it["state"] == "primary")
        old = primary()
        os.kill(old["pid"], signal.SIGKILL)
        pallets.insert_one({})
        time.sleep(2)
        new = primary()
        missed = new["applied"] - old["applied"]
        return new["lag_entries"] > missed + 500, f"the dead member has missed {missed} entries, and the lag is given as {new['lag_entries']}"


run(finding)
