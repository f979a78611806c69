"""After old disks have been vouched for, the archiver carries on with no `GAP`, and says `Following`, but what it archives cannot be restored.

The catalog and g0 share their machines, whose disks are imaged. A router's clock is then ten minutes fast, so cluster time runs ahead, and "lost" is archived. The machines
fail; two come back on the images, and the operator vouches for them. Cluster time resumes beneath the archive's end.
Some application opens a change stream, the archiver is started again, and "after" is written.
The archiver gets no error 286, so it takes no new base, and stores segments whose time goes backwards. Even once cluster time has passed the archive's old end (a fast clock
spares the wait here), a restore of the latest time that `--list-times` offers is refused: "segment 3 is earlier than the one before it".

Promises broken: P111, P112 and P113; P97, that lost history is error 286 and never a gap.

Cause: as in token_from_lost_history_skips_writes_after_vouching.py: a vouched group's history begins again at its clock, so a later time is taken to be within it.
The archiver resumes by `startAtOperationTime` (crates/backup/src/backup/archive/stream.rs), so an era in tokens alone would not mend this. Nor does it notice that time has gone back.

It needs libfaketime."""
import contextlib
import os
import shutil
import time

from _backups import IS_CONTROL, Archiver, cluster_time, last_line, restore, spelled
from _cluster import Cluster, ClusterError, require, run
from _fast_clocks import restart_ahead
from _members import await_caught_up, kill, latest
from _outages import through


def is_vouched(cluster, node):
    with contextlib.suppress(ClusterError):
        cluster.cli("vouch", node["name"], "--accept-data-loss")
        return True
    return latest(cluster, node)["state"] in ("primary", "backup")


def start(cluster, processes):
    for process in processes:
        cluster.cli("start", process["name"])


def write(cluster, name):
    """Gives a time after it."""
    with through(cluster) as client:
        client.freight.pallets.insert_one({"_id": name})
        return cluster_time(client)


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        routers, nodes = cluster.routers(), cluster.nodes("catalog") + cluster.nodes("g0")
        restored = nodes[:2] + nodes[3:5]
        write(cluster, "kept")
        kill(cluster, *nodes)
        for node in restored:
            shutil.copytree(node["data_dir"], os.path.join(cluster.temp, node["name"]))
        start(cluster, nodes)
        await_caught_up(cluster, *nodes)
        if not IS_CONTROL:
            restart_ahead(cluster, cluster.routers()[0], {"FAKETIME": "+600s"})
        with Archiver(cluster) as archiver:
            moment = write(cluster, "lost")
            require(lambda: archiver.reached() >= moment, "the archive to catch up")
            archiver.stop()

            kill(cluster, *nodes, *routers)
            for node in restored:
                shutil.rmtree(node["data_dir"])
                shutil.copytree(os.path.join(cluster.temp, node["name"]), node["data_dir"])
                os.remove(node["mark_file"])
            start(cluster, restored)
            for node in restored:
                require(lambda node=node: is_vouched(cluster, node), "a restored member to be vouched for")
            await_caught_up(cluster, *restored)
            start(cluster, routers)

            through(cluster).freight.pallets.watch().close()
            archiver.start()
            time.sleep(3)
            write(cluster, "after")
            if not IS_CONTROL:
                restart_ahead(cluster, cluster.routers()[0], {"FAKETIME": "+600s"})
            moment = write(cluster, "last")
            require(lambda: archiver.reached() >= moment or archiver.process.poll() is not None, "the archive to catch up", 60)
            if archiver.process.poll() is not None:
                return False, f"the archiver stopped: {archiver.log().strip().splitlines()[-1]}"
        print(archiver.log())
        with Cluster(groups=1, port_offset=4, cache_mib=64) as target:
            done = restore(target, archiver.folder, "--to-time", spelled(archiver.reached()))
            if done.returncode != 0:
                return True, f"the archiver went on (a GAP was printed: {'GAP' in archiver.log()}), but a restore of its latest time says: {last_line(done)[-80:]}"
            live, copy = (sorted(through(it).freight.pallets.distinct("_id")) for it in (cluster, target))
            return live != copy, f"the cluster has {live}, and the archive's latest time restores {copy}; a GAP was printed: {'GAP' in archiver.log()}"


run(finding)
