"""A vouched group deletes the only copies left of a range, without setting them aside, if the range came back from a group that has since been removed.

A range moves from g0 to g1 while a member of g1 is down, so g0 keeps it. While a member of g0 is down, g1 is drained and removed. g0 loses its other two disks,
and the operator vouches for the survivor, whose disk has all 100 documents. They are deleted, and `waybill given-up` has none.

Promise: after vouching, only the "latest writes" may be missing (docs/operate/runbooks.md). It is a variation of vouched_recipient_lacks_what_a_removed_group_sent_it.

Cause: since 693537af, `await_forgotten_returns` (crates/shard/src/migration/kept.rs) sweeps them whether or not anyone can refill the range. For a forgotten
departure, `install_definition` sets the store aside first; here it does not. The build before showed them, as of the first move. 0.3.0 kept nothing.

Such a move is now refused. crates/router/tests/router/arrivals.rs stages the rest of the story on an old image of a disk.

With CONTROL=1 the range moves back, and g1 stays.
"""
from _backups import waybill
from _cluster import Cluster, poll, require, run, shard_by_range
from _disks import IS_CONTROL
from _members import kill, read_ids, roles
from _survivor import Survivor, try_to_move


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        pallets = client.freight.pallets
        shard_by_range(client, "freight.pallets", "_id", 100)
        pallets.insert_many({"_id": number} for number in range(100))
        kill(cluster, roles(cluster, "g1")[2])
        try_to_move(cluster, client, "moveChunk", "freight.pallets", find={"_id": 0}, to="g1")
        with Survivor(cluster, "g0") as survivor:
            for key in (0, 100):
                try_to_move(cluster, client, "moveChunk", "freight.pallets", find={"_id": key}, to="g0")
            if not IS_CONTROL:
                poll(lambda: client.admin.command("removeShard", "g1")["state"] == "completed", 20)
        require(lambda: read_ids(cluster) is not None, "a read")
        is_whole = poll(lambda: pallets.count_documents({}) == 100, 3)
        is_set_aside = any("freight.pallets" in waybill("given-up", node["data_dir"]).stdout for node in (survivor.node, survivor.holder, survivor.other))
        return not (is_whole or is_set_aside), f"{pallets.count_documents({})} of 100 documents are there, and {'some' if is_set_aside else 'none'} were set aside"


run(finding)
