"""If the catalog's disks fill in the middle of a rename, the collection can be neither read nor written under either name until there is
room, though its own group is well. By docs/reference/guarantees.md, 6, a full disk only "refuses writes", and by docs/operate/runbooks.md "reads go on".

Cause: no group serves a collection once a rename has suspended it, and both to finish the rename and to call it off are writes to the
catalog (`decide` in crates/router/src/ddl/rename.rs). A full group refuses those as it does a client's (crates/shard/src/statement.rs).

It needs root, for loop devices."""
import urllib.request

from pymongo.errors import OperationFailure

from _cluster import run
from _late_messages import Background, SlowRouter
from _members import command_of, flag
from _outages import paused, through
from _power import ClusterOnDisks, wait_for

OUT_OF_DISK_SPACE = 14031
CARGO = {"_id": "cargo"}


def is_full(node):
    with urllib.request.urlopen(f"http://{flag(command_of(node), '--http')}/metrics", timeout=10) as page:
        return any(line.startswith(b"waybill_disk_full") and line.split()[-1] == b"1" for line in page)


def unless_full(request):
    """Its result in a list, which is empty if it was refused for want of space."""
    try:
        return [request()]
    except OperationFailure as error:
        if error.code != OUT_OF_DISK_SPACE:
            raise
        return []


def finding():
    with ClusterOnDisks(groups=1, cache_mib=128) as cluster, SlowRouter(cluster) as slow:
        freight = through(cluster).freight
        read_both = lambda: [found for name in ("live", "old") for found in freight[name].find()]
        for name in ("live", "other"):
            freight[name].insert_one(CARGO)
        members = cluster.nodes("catalog")
        disks = [cluster.disks[member["name"]] for member in members]

        # Or the balancer's router would finish the rename first.
        with paused([router["pid"] for router in cluster.routers()]):
            slow.gate.shut_at(b"arriving")
            rename = Background(lambda: slow.client.freight.live.rename("old"))
            if not slow.gate.wait_until_shut(rename):
                raise RuntimeError("the rename was not held up")
            for disk in disks:
                disk.fill(leaving_mib=200)
            wait_for(lambda: all(map(is_full, members)), 20, "the catalog's members to be full")
        slow.gate.open()
        rename.outcome()

        if freight.other.find_one() != CARGO:
            raise RuntimeError("the control was not served: a read of another collection")
        while_full = unless_full(read_both)
        for disk in disks:
            disk.make_room()
        (afterwards,) = wait_for(lambda: unless_full(read_both), 30, "the names to be served again")
        if afterwards != [CARGO]:
            return True, f"once there was room, the two names held {afterwards}"
        if while_full != [[CARGO]]:
            return True, f"while the catalog was full, a read of the two names gave {while_full or 'OutOfDiskSpace'}"
        return False, "the collection was read under one of its names while the catalog was full"


run(finding)
