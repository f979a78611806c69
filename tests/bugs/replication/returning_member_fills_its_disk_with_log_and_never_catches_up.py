"""A member that comes back fills its own disk with the log that it missed, and then waits for space for ever, though the whole store would fit four times over.

One secondary has a disk of 700 MiB, nearly all free; its peers have more room. It is away while a few MiB of documents are rewritten, which makes
1.4 GiB of log. The peers keep all that for it, as they now do by default for an hour, up to 32 GiB, going by their own free space. When it
returns it takes the log several times as fast as its store can apply it, straight through `disk_reserve_mib`, to the disk's last byte. Then
the store cannot flush, so no log can be dropped, so the store cannot flush. A restart does not help, and there is no other file to free.
The group is left without a spare, and takes no write if another member goes. With CONTROL=1 `log_retention_mib` is 1024, the default of 0.4.0,
and the member copies the small store in a few seconds.

It breaks P71 (a member with an old disk catches up unaided) and P78 (one that is back within an hour needs no resync: only "the others' disks" need room for the log).

Cause: `handle_append` in crates/replica/src/replication.rs takes entries however far the store is behind and however little space is left, and
the primary heeds neither. `trim_log` in crates/replica/src/retention.rs drops nothing that the store has not flushed.

It needs root, for a loop device.
"""
import os
import shutil
import signal

from _cluster import Cluster, poll, require, run
from _disks_backlog import churn_log
from _power import Disk

DISK_MIB, LOG_MIB, PATIENCE_S = 700, 1400, 50


def mib_in(directory):
    return sum(os.path.getsize(os.path.join(root, name)) for root, _, names in os.walk(directory) for name in names) >> 20


def finding():
    # 0 is a node's default, which `cluster up` would replace with a share of 8 GiB.
    is_control = os.environ.get("CONTROL") == "1"
    with Cluster(groups=1, cache_mib=64, log_retention_mib=0) as cluster:
        client = cluster.client()
        client.freight.pallets.insert_one({})
        cluster.primary("g0")
        member = cluster.processes(group="g0", state="backup")[0]
        now = lambda: cluster.processes(name=member["name"])[0]

        def kill():
            if pid := now()["pid"]:
                os.kill(pid, signal.SIGKILL)
            require(lambda: not now()["pid"], "the member to go")

        kill()
        disk = Disk(os.path.join(cluster.temp, "disk"), DISK_MIB, "ext4")
        try:
            os.symlink(shutil.move(member["data_dir"], os.path.join(disk.path, "data")), member["data_dir"])
            churn_log(cluster, client, LOG_MIB)
            if is_control:
                cluster.cli("settings", "log_retention_mib=1024")
                require(lambda: cluster.primary("g0")["log_base"], "the log to be cut")
            free_mib = shutil.disk_usage(disk.path).free >> 20
            for _ in range(2):
                cluster.cli("start", member["name"])
                if poll(lambda: now()["state"] == "backup", PATIENCE_S):
                    return False, f"the member caught up, with {now()['resyncs']} resyncs"
                stuck, sizes = now(), {part: mib_in(os.path.join(disk.path, "data", part)) for part in ("log", "store")}
                kill()
            primary_mib = mib_in(os.path.join(cluster.primary("g0")["data_dir"], "store"))
            return True, (f"it came back with {free_mib} MiB free, for a store of {primary_mib} MiB; after {2 * PATIENCE_S} s and a restart "
                          f"it is {stuck['state']}, holds {sizes} MiB, and waits for {stuck['waiting_for']!r}")
        finally:
            cluster.down()
            disk.unmount()


run(finding)
