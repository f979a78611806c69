"""If the catalog's disks fill while a range is being handed over, every backup fails at once until there is room, and reads of that
collection are refused, though all its groups are well. By docs/operate/backups.md a backup "outlives faults", and by docs/reference/guarantees.md, 6,
a full disk only "refuses writes".

Cause: whoever finds the donor ahead of the catalog first stores its choice there (`settle_turn` in crates/router/src/reshape/moves.rs),
and a full catalog refuses that as it does a client's write.

It needs root, for loop devices."""
import contextlib
import os
import subprocess
import urllib.request
import uuid

from pymongo.errors import OperationFailure

from _cluster import BINARY, run, shard_by_range
from _late_messages import Background
from _members import command_of, flag
from _outages import through
from _power import ClusterOnDisks, wait_for

OUT_OF_DISK_SPACE = 14031
HOLD, PALLETS = "holdMoveHandedOver", "freight.pallets"
KEPT, MOVED = {"_id": 1}, {"_id": 2}


def is_full(node):
    with urllib.request.urlopen(f"http://{flag(command_of(node), '--http')}/metrics", timeout=10) as page:
        return any(line.startswith(b"waybill_disk_full") and line.split()[-1] == b"1" for line in page)


def is_refused(request):
    try:
        request()
        return False
    except OperationFailure as error:
        if error.code != OUT_OF_DISK_SPACE:
            raise
        return True


@contextlib.contextmanager
def full_catalog(cluster, client):
    refuses_writes = lambda: is_refused(lambda: client.probes.create_collection(uuid.uuid4().hex))
    members = cluster.nodes("catalog")
    disks = [cluster.disks[member["name"]] for member in members]
    for disk in disks:
        disk.fill(leaving_mib=200)
    wait_for(lambda: all(map(is_full, members)) and refuses_writes(), 20, "the catalog's members to be full")
    yield
    for disk in disks:
        disk.make_room()
    wait_for(lambda: not any(map(is_full, members)) and not refuses_writes(), 20, "the catalog to take writes again")


def back_up(cluster, name):
    command = [BINARY, "backup", "--uri", cluster.uri, "--out", os.path.join(cluster.temp, name)]
    return Background(lambda: subprocess.run(command, capture_output=True, text=True, timeout=120))


def last_line(process):
    return process.stderr.strip().rpartition("\n")[2]


def finding():
    with ClusterOnDisks(groups=2, cache_mib=128, test_commands="true") as cluster:
        client = through(cluster, timeoutMS=60_000)
        shard_by_range(client, PALLETS, "_id", 10)
        client.admin.command("split", PALLETS, middle=MOVED)
        client.freight.pallets.insert_many([KEPT, MOVED])
        with full_catalog(cluster, client):
            if back_up(cluster, "control").outcome().returncode:
                raise RuntimeError("the control failed: a backup while the catalog was full, with no move")

        client.admin.command("configureFailPoint", HOLD, mode="alwaysOn", data={"namespace": PALLETS})
        move = Background(lambda: client.admin.command("moveChunk", PALLETS, find=MOVED, to="g1"))
        wait_for(lambda: client.admin.command("serverStatus")["parked"][HOLD], 30, "the range to be handed over")
        with full_catalog(cluster, client):
            if client.config.chunks.find_one({"min": MOVED})["shard"] != "g0":
                raise RuntimeError("the handover was stored before the catalog was full")
            client.admin.command("configureFailPoint", HOLD, mode="off")
            move.outcome()
            is_read_refused = is_refused(lambda: client.freight.pallets.find_one(KEPT))
            backup = back_up(cluster, "stranded")
            # It may wait for room.
            backup.join(60)

        backed_up = backup.outcome()
        if (afterwards := back_up(cluster, "afterwards").outcome()).returncode:
            return True, f"even once there was room, a backup said: {last_line(afterwards)}"
        if (found := list(client.freight.pallets.find().sort("_id"))) != [KEPT, MOVED]:
            return True, f"once there was room, the collection held {found}"
        read = f"a read of a range that was not moving was {'refused' if is_read_refused else 'served'}"
        if backed_up.returncode or is_read_refused:
            return True, f"while the catalog was full, {read}, and a backup said: {last_line(backed_up)}"
        return False, f"while the catalog was full, {read}, and a backup was made"


run(finding)
