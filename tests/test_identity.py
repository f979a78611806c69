"""Groups and clusters that have the right names and addresses, and are not the ones meant."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import urllib.request
from pathlib import Path

import pytest
from harness import WAYBILL, Cluster, eventually, fails, ids
from pymongo.errors import OperationFailure
from tools import waybill

pytestmark = pytest.mark.waybill_only

HOST_UNREACHABLE, ILLEGAL_OPERATION = 6, 20


def members(cluster, group):
    return cluster.processes(group=group)


def form_again(cluster, group):
    """Wipes the group's nodes, and leaves them running as a new group."""
    commands = []
    for node in members(cluster, group):
        words = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
        commands.append([word for word in words if word != "--new-group"] + ["--new-group"])
        os.kill(node["pid"], signal.SIGKILL)
    eventually(lambda: not any(node["pid"] for node in members(cluster, group)), f"{group} is gone")
    for node in members(cluster, group):
        shutil.rmtree(node["data_dir"])
    return by_hand(commands)


@contextlib.contextmanager
def by_hand(commands):
    nodes = [subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for command in commands]
    try:
        yield
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def primary_of(consoles):
    """Its number, from 1."""
    for member, console in enumerate(consoles, 1):
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{console}/status", timeout=30) as status:
            if json.load(status)["state"] == "primary":
                return member
    return None


def test_the_launcher_leaves_another_cluster_on_its_port_alone(tmp_path):
    with Cluster.running(groups=2) as other, other.router(0) as client:
        # A stopped cluster that was made on the same port.
        layout = (other.directory / "cluster.toml").read_text().replace(other.name, "local-0123456789abcdef")
        (tmp_path / "cluster.toml").write_text(layout)
        assert "another cluster" in waybill("cluster", "remove-group", "--dir", tmp_path, "g1", succeeds=False)
        assert (tmp_path / "cluster.toml").read_text() == layout
        groups = client.admin.command("listShards")["shards"]
        assert ids(groups) == ["g0", "g1"] and not any(group.get("draining") for group in groups)


def test_add_shard_needs_every_member_in_its_place(tmp_path):
    with Cluster.running(groups=1) as own, own.router(0) as client:
        # These addresses are free, as the cluster's own nodes have the same port on others.
        first = client.admin.command("listShards")["shards"][0]["host"].split("/")[1].split(",")[0]
        prefix, port = first.rsplit(".", 1)[0], int(first.split(":")[1])
        addresses = [f"{prefix}.{200 + member}:{port}" for member in range(3)]
        consoles = [f"{prefix}.{200 + member}:{port + 1}" for member in range(3)]
        commands = [
            [WAYBILL, "node", "--cluster", own.name, "--group", "g1", "--new-group", "--member", str(member + 1)]
            + ["--listen", address, "--http", consoles[member], "--members", ",".join(addresses)]
            + ["--data-dir", tmp_path / str(member), "--mark-dir", Path(members(own, "g0")[0]["mark_file"]).parent]
            + ["--set", "cache_mib=16"]
            for member, address in enumerate(addresses)
        ]
        with by_hand(commands):
            with fails(ILLEGAL_OPERATION, mentioning="the group has 3 members"):
                client.admin.command("addShard", f"g1/{addresses[0]}")
            primary = eventually(lambda: primary_of(consoles), "g1 has a primary") - 1
            a, b = (member for member in range(3) if member != primary)
            swapped = [addresses[{a: b, b: a}.get(member, member)] for member in range(3)]
            with fails(HOST_UNREACHABLE):
                client.admin.command("addShard", "g1/" + ",".join(swapped))
            client.admin.command("addShard", "g1/" + ",".join(addresses))
            assert ids(client.admin.command("listShards")["shards"]) == ["g0", "g1"]


def test_a_new_catalog_refuses_the_old_ones_group():
    with Cluster.running(groups=1) as own:
        with own.router(0) as client:
            client.payroll.salaries.insert_one({"_id": 0})
            (group,) = client.admin.command("listShards")["shards"]
        own.expects_dead = {node["name"] for node in members(own, "catalog")}
        with form_again(own, "catalog"):
            own.restart(next(process["name"] for process in own.processes() if process.get("port") == own.ports[0]))
            with own.router(0) as client, fails(ILLEGAL_OPERATION, mentioning="added to another cluster"):
                client.admin.command("addShard", group["host"])


def test_a_group_that_lost_every_disk_is_not_read_as_empty_and_can_be_restored(tmp_path):
    with Cluster.running(groups=1) as own, own.router(0) as client:
        client.db.pallets.insert_many({"_id": id} for id in range(10))
        (group,) = client.admin.command("listShards")["shards"]
        waybill("backup", "--uri", own.uri, "--out", tmp_path / "backup")
        own.expects_dead = {node["name"] for node in members(own, "g0")}
        with form_again(own, "g0"):

            def is_refused():
                try:
                    client.admin.command("addShard", group["host"])
                except OperationFailure as error:
                    return "acceptDataLoss" in str(error)

            eventually(is_refused, "the router has met the new nodes")
            with pytest.raises(OperationFailure):
                client.db.pallets.find_one(max_time_ms=1000)
            client.admin.command("addShard", group["host"], acceptDataLoss=True)
            waybill("restore", "--uri", own.uri, "--from", tmp_path / "backup", "--drop")
            assert sorted(ids(client.db.pallets.find())) == list(range(10))
