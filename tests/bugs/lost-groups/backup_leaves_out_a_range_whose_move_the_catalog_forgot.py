"""After a vouching for the catalog, `waybill backup` leaves out a whole range of documents, and exits 0.

While one member of the catalog is down, a range moves from g0 to g1. The catalog's other two disks are lost, and the operator vouches for
that member, as the runbook says. No data group has lost anything. Yet every backup from then on lacks the range's documents, with no warning.
Queries fail, until some indexes are built; after that they succeed, but no lookup by key finds those documents.

Promise: a backup holds every earlier acknowledged write (docs/operate/backups.md). These writes are not among those that the vouching gave up.

Cause: the catalog says that g0 has the range, and each group's later definition says g1. `readSnapshot` reads each group's part
without the check of versions that fails ordinary reads (`route_after` in router/src/routing/routes.rs), so neither group's part has it.

With CONTROL=1 the member misses nothing before it is vouched for.
"""
import re
import time

from _backups import IS_CONTROL, last_line, waybill
from _cluster import Cluster, run, shard_by_range
from _survivor import Survivor


def finding():
    with Cluster(groups=2) as cluster:
        client = cluster.client()
        shard_by_range(client, "freight.pallets", "_id", 100)
        client.freight.pallets.insert_many({"_id": number} for number in range(200))
        with Survivor(cluster, "catalog", is_current=IS_CONTROL):
            client.admin.command("moveRange", "freight.pallets", min={"_id": 50}, max={"_id": 100}, toShard="g1")
            time.sleep(1)
        time.sleep(3)
        taken = waybill("backup", "--uri", cluster.uri, "--out", f"{cluster.temp}/backup")
        if taken.returncode != 0:
            return False, f"the backup said that it had failed: {last_line(taken)}"
        count = int(re.search(r"Backed up (\d+) documents", taken.stdout)[1])
        return count != 200, f"the backup exited 0 with {count} of 200 documents"


run(finding)
