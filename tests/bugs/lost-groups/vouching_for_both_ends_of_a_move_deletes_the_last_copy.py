"""If the donor and the recipient of a range are both vouched for, the donor deletes the only copy of its documents, however old.

An image is taken of one disk each in g0 and g1, and a range moves from g0 to g1. Both groups lose all their disks, and
the operator vouches for the images, and accepts g1's loss. g0's disk has every document. Within a second it has swept the range, which g1 lacks, with no
warning, and nothing is set aside. Format 30 kept the documents, and a scan or an export still gave them, though a query by key did not.

Promise: after vouching, only the "latest writes may be missing", which are those that the disk lacks (docs/operate/runbooks.md).

Cause: `forgotten_departures` (shard/src/data/departures.rs) sweeps whatever the catalog's definition takes away, and nothing asks
whether the recipient still has it.

With CONTROL=1 g1's image is from after the move.
"""
import time

from _backups import waybill
from _cluster import Cluster, require, run, shard_by_range
from _disks import IS_CONTROL
from _images import Image, accept_loss
from _members import read_ids


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        shard_by_range(client, "freight.pallets", "_id", 100)
        client.freight.pallets.insert_many({"_id": number} for number in range(100))
        donor, recipient = Image(cluster, "g0"), None if IS_CONTROL else Image(cluster, "g1")
        client.admin.command("moveRange", "freight.pallets", min={"_id": 50}, max={"_id": 100}, toShard="g1")
        images = [recipient or Image(cluster, "g1"), donor]
        for image in images:
            image.lose_every_disk()
        for image in images:
            image.vouch()
        accept_loss(client, "g1")
        time.sleep(2)
        lost = 100 - len(require(lambda: read_ids(cluster), "a read"))
        set_aside = max(waybill("given-up", node["data_dir"]).stdout.count("freight.pallets") for node in cluster.nodes("g0"))
        return lost > set_aside, f"{lost} of 100 documents that g0's disk held are gone, and {set_aside} were set aside"


run(finding)
