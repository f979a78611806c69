"""A consumer's held history fills disks that the catalog shares with a data group. It can then not be released, so the cluster takes no more writes.

Each of three machines has a member of the catalog and one of g0. A named consumer has stopped, as an archiver may, and holds 150 MiB of history when
the disks pass `disk_reserve_mib`. `releaseChanges` would free all that room, but gets error 14031. So do `holdChanges` with a later token, by which the
consumer would catch up, and a lower `retentionMiB`. Dropping a collection and lowering `disk_reserve_mib` live are refused too.
With CONTROL=1 the catalog has disks of its own: the release succeeds, and writes resume.

Promises broken: P46 (a full disk "resumes without a restart") and P101. docs/operate/runbooks.md does not list these commands among those that a full catalog refuses.

Cause: `store_change_settings` in crates/router/src/changes/settings.rs writes to the catalog without `with_reserve`. 0.3.0 has it too. It needs root; see _power.py."""
import contextlib
import os
import shutil

from _cluster import Cluster, require, run
from _disks import takes_a_write
from _power import Disk
from _streams import IS_CONTROL, outcome


def share_disks(cluster, stack):
    machines = list(zip(*(cluster.nodes(group) for group in (["g0"] if IS_CONTROL else ["g0", "catalog"])), strict=True))
    cluster.down()
    disks = []
    for number, nodes in enumerate(machines):
        disks.append(disk := Disk(os.path.join(cluster.temp, f"machine-{number}"), 800, "ext4"))
        stack.callback(disk.unmount)
        for node in nodes:
            os.symlink(shutil.move(node["data_dir"], os.path.join(disk.path, node["name"])), node["data_dir"])
    stack.callback(cluster.down)
    cluster.cli("up", "--detach")
    return disks


def finding():
    with Cluster(groups=1, cache_mib=64, log_retention_mib=16) as cluster, contextlib.ExitStack() as stack:
        disks, client = share_disks(cluster, stack), cluster.client(timeoutMS=30_000)
        client.admin.command("holdChanges", "billing")
        # Only the history keeps these.
        for _ in range(15):
            client.freight.scans.insert_many({"image": os.urandom(1 << 20)} for _ in range(10))
            client.freight.scans.drop()
        client.freight.pallets.insert_one({})

        def is_full():
            for disk in disks:
                disk.fill(leaving_mib=230)
            return all(cluster.primary(group)["refuses_writes"] for group in (["g0"] if IS_CONTROL else ["g0", "catalog"]))

        require(is_full, "the disks to be full")
        held = client.admin.command("changeStreamStatus")["largestGroupBytes"] >> 20
        commands = [{"holdChanges": "billing"}, {"configureChangeStreams": 1, "retentionMiB": 1}, {"releaseChanges": "billing"}]
        codes = {next(iter(it)): getattr(outcome(lambda it=it: client.admin.command(it)), "code", "ok") for it in commands}
        has_resumed = takes_a_write(client, 20)
        assert has_resumed or 14031 in codes.values(), codes
        return 14031 in codes.values(), f"with {held} MiB of history held, and 26 MiB lacking: {codes}; writes resumed: {has_resumed}"


run(finding)
