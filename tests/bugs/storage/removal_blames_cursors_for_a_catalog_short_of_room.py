"""`removeShard` never ends while the catalog has under 256 MiB to spare, and its note blames transactions and cursors that do not exist.

Somebody once opened a change stream, so g1 has a few hundred bytes of history. The catalog's disks have about 150 MiB beyond their reserve: they are not full,
and collections can be made. The removal waits for room to hand the history over, as the manual allows, but `removeShard` says "the group is empty,
and is waiting for its last transactions and cursors to end". The operator is sent to look for the wrong thing.

Promise broken: P65, that `removeShard` completes, or its `note` says why not.

Cause: `AdoptChanges` in crates/shard/src/serve/changes.rs refuses any rows below `SPARE_BYTES_MIN`, however few. `finish_removal` records its failure nowhere, and
`obstacle_to_removing` in crates/router/src/reshape/removal.rs gives one guess for every group that is closing.

It needs root, to put the catalog on a small file system."""
import contextlib
import os
import shutil
import subprocess

from _cluster import Cluster, poll, require, run
from _members import await_caught_up, kill

IS_CONTROL = os.environ.get("CONTROL") == "1"
RESERVE_MIB = 256


def finding():
    with Cluster(groups=2, cache_mib=64, disk_reserve_mib=RESERVE_MIB) as cluster, contextlib.ExitStack() as stack:
        client, nodes, aside = cluster.client(), cluster.nodes("catalog"), os.path.join(cluster.temp, "aside")
        kill(cluster, *nodes)
        for node in nodes:
            os.rename(node["data_dir"], aside)
            os.mkdir(node["data_dir"])
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", os.environ.get("MOUNT_NAME", "finding"), node["data_dir"]], check=True)
            stack.callback(subprocess.run, ["umount", "-l", node["data_dir"]])
            shutil.copytree(aside, node["data_dir"], dirs_exist_ok=True)
            shutil.rmtree(aside)
            cluster.cli("start", node["name"])
        await_caught_up(cluster, *nodes)
        client.admin.command("shardCollection", "freight.pallets", key={"_id": "hashed"})
        client.freight.watch().close()
        client.freight.pallets.insert_many({"_id": id} for id in range(10))
        for node in () if IS_CONTROL else nodes:
            size = shutil.disk_usage(node["data_dir"]).used + ((RESERVE_MIB + 150) << 20)
            subprocess.run(["mount", "-o", f"remount,size={size}", node["data_dir"]], check=True)

        def removal():
            return client.admin.command("removeShard", "g1")

        removal()
        require(lambda: client.config.chunks.count_documents({"shard": "g1"}) == 0, "the group to be empty", 60)
        poll(lambda: removal()["state"] == "completed", 60 if IS_CONTROL else 25, every_s=0.5)
        client.freight.create_collection("made_meanwhile")
        state, note = (last := removal())["state"], last.get("note", "")
        is_explained = any(word in note for word in ("room", "space", "disk", "full"))
        return state != "completed" and not is_explained, f"the removal is {state}, with the note {note!r}"


run(finding)
