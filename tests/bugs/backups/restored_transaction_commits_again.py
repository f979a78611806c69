"""A transaction commits, and the cluster is backed up and restored. The same transaction, with the same session and number, is then
sent to the restored cluster, which calls it `committed` and yet commits it again: a pallet is charged twice under one ID. No stock
driver repeats a whole transaction so, but a proxy that replays requests does.

This breaks docs/reference/guarantees.md: "A second run is refused by every router, however late it comes".

Cause: only a session's seats refuse a second run (crates/router/src/transaction/claim.rs), and a backup has no seats' rows. Its
outcomes are kept in the catalog, and read only by `transactionStatus` and `commitTransaction` (crates/router/src/outcomes.rs).
With logins they cannot simply be copied to the seats, since each cluster hashes sessions' IDs with a key of its own. Reading them
before each session's first statement would make transactions wait for the catalog's elections."""
import os
import subprocess

from _by_hand import Session, is_applied
from _cluster import BINARY, Cluster, run

CHARGE = {"update": "pallets", "updates": [{"q": {"_id": "P-7"}, "u": {"$inc": {"cents": 100}}}]}


def finding():
    with Cluster(groups=1, cache_mib=128) as old, Cluster(groups=1, port_offset=4, cache_mib=128) as new:
        old.client().freight.pallets.insert_one({"_id": "P-7", "cents": 0})
        session = Session(old)

        def commits_in(cluster):
            session.port = cluster.port
            session.gossip = {"$clusterTime": cluster.client().freight.command("find", "pallets")["$clusterTime"]}
            return is_applied(session.start(0, "freight", CHARGE)) and session.end(0, "commit")["ok"] == 1

        assert commits_in(old)
        backup = os.path.join(old.temp, "backup")
        subprocess.run([BINARY, "backup", "--uri", old.uri, "--out", backup], capture_output=True, check=True)
        subprocess.run([BINARY, "restore", "--uri", new.uri, "--from", backup], capture_output=True, check=True)
        again = commits_in(new)
        cents = new.client().freight.pallets.find_one({"_id": "P-7"})["cents"]
        return cents != 100, f"the second run {'committed' if again else 'was refused'}, and one charge of 100 left {cents}"


run(finding)
