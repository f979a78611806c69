"""A machine is put back to a snapshot of its disk and its memory, while the primary is down and the third member lags. Its member votes
at once, and acknowledged writes are lost.

This is a limit (docs/reference/guarantees.md): here the machine's uptime runs on, as under a hypervisor that advances it at a restore.
Nothing in such a machine differs from one whose process was down. machine_restored_with_its_memory_and_its_uptime has the usual restore.
A laggard that had heard of the writes would refuse its vote. This one was down, and heard nothing.

Here the snapshot is taken between a crash of the node and its next start. The mark's memory is put back through a mapping that
was open all along, so that the kernel sees no change, as it would not in a restored machine.
"""
import mmap
import os
import shutil

from _cluster import Cluster, run
from _members import await_caught_up, kill, read_ids, roles

WRITES = 50


def finding():
    with Cluster(groups=1, cache_mib=128) as cluster:
        pallets = cluster.client().freight.pallets
        pallets.insert_one({"_id": "first"})
        primary, old, third = roles(cluster)
        with open(old["mark_file"], "r+b") as file:
            memory = mmap.mmap(file.fileno(), 0)
        # The first store through a mapping is one that the kernel does see. The node seals its next mark after that.
        memory[0] = memory[0]
        pallets.insert_one({"_id": "second"})
        await_caught_up(cluster, old)
        kill(cluster, old)
        disk, mark = os.path.join(cluster.temp, "disk"), memory[:]
        shutil.copytree(old["data_dir"], disk)
        cluster.cli("start", old["name"])
        await_caught_up(cluster, old)

        kill(cluster, third)
        for id in range(WRITES):
            pallets.insert_one({"_id": id})
        kill(cluster, primary, old)
        shutil.rmtree(old["data_dir"])
        shutil.move(disk, old["data_dir"])
        memory[:] = mark
        for node in (old, third):
            cluster.cli("start", node["name"])
        if (ids := read_ids(cluster)) is None:
            return False, "the group waits for the member that has the writes"
        missing = WRITES - len(ids - {"first", "second"})
        return missing > 0, f"a read missed {missing} of {WRITES} acknowledged writes"


run(finding)
