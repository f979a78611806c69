"""Replacing members with nodes at new addresses, under load."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import WAYBILL, Cluster, eventually
from test_operations import kill, members, metric, refusal, wait_until_healthy
from traffic import Traffic

pytestmark = pytest.mark.waybill_only


@pytest.fixture
def own():
    with Cluster.running(groups=2) as running:
        yield running


def command_of(process):
    return Path(f"/proc/{process['pid']}/cmdline").read_text().split("\0")[:-1]


def with_flags(command, **flags):
    changed = list(command)
    for name, value in flags.items():
        flag = "--" + name.replace("_", "-")
        place = changed.index(flag) if flag in changed else len(changed)
        changed[place : place + 2] = [flag, str(value)]
    return changed


def address(process):
    return f"{process['ip']}:7400"


def listed(client):
    return client.admin.command("listShards")["shards"][0]["host"]


@contextlib.contextmanager
def by_hand(command):
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def test_dead_and_live_members_are_replaced_until_no_founder_is_left(own):
    with Traffic.running(own.uri, reruns_transactions=True) as traffic:
        dead = own.process(own.primary("g0"))
        kill(own, dead)
        assert own.run("replace", dead["name"]).strip() == "g0-d"
        for name in sorted({"g0-a", "g0-b", "g0-c"} - {dead["name"]}):
            own.run("replace", name)
            traffic.flows()
        assert sorted(member["name"] for member in members(own)) == ["g0-d", "g0-e", "g0-f"]
        eventually(lambda: listed(traffic.client) == "g0/" + ",".join(map(address, members(own))), "the new addresses are listed")
        with own.killed(own.primary("g0")):
            traffic.flows()
    with own.router(0) as client:
        keys = [{"_id": key} for key in range(20)]
        client.admin.command("shardCollection", "db.pallets", key={"_id": "hashed"})
        client.db.pallets.insert_many(keys)
    own.run("down")
    own.run("up", "--detach")
    with own.router(1) as client:
        assert list(client.db.pallets.find(sort=[("_id", 1)])) == keys


def test_a_router_with_an_old_list_finds_a_catalog_whose_primary_is_new(own):
    router = own.process("router-0")
    old_command = command_of(router)
    with Traffic.running(own.uri):
        own.run("replace", own.primary("catalog"))
        own.run("replace", min(member["name"] for member in members(own, "catalog")))
    if (founder := own.primary("catalog")) not in ("catalog-d", "catalog-e"):
        with own.killed(founder):
            assert own.primary("catalog") != founder
    kill(own, router)
    with by_hand(old_command), own.router(0) as client:
        client.db.create_collection("pallets")
    own.run("start", "router-0")


def test_a_replaced_primary_that_returns_is_told_so_and_stops(own):
    with Traffic.running(own.uri, reruns_transactions=True):
        old = own.process(own.primary("g0"))
        kill(own, old)
        own.run("replace", old["name"])
        terms = [member["term"] for member in members(own)]
        own.run("start", old["name"])
        eventually(lambda: "has been replaced" in Path(old["log_file"]).read_text(), "it hears the news")
        assert [member["term"] for member in members(own)] == terms


def test_a_member_that_a_majority_needs_is_not_replaced(own, tmp_path):
    needed, dead, other = members(own)
    new = f"{needed['ip']}:7403"
    newcomer = with_flags(
        [word for word in command_of(needed) if word != "--new-group"],
        members=f"{new},{address(dead)},{address(other)}",
        listen=new,
        http=f"{needed['ip']}:7402",
        data_dir=tmp_path,
        mark_dir=f"{needed['mark_file']}.d",
        replaces=address(needed),
    )
    with own.killed(dead["name"]):
        assert "a majority needs" in refusal("cluster", "replace", "--dir", own.directory, needed["name"])
        assert "a majority needs member 1, because member 2 is down" in refusal(*newcomer[1:])
    assert f"member 1 is at {address(needed)}" in refusal(*with_flags(newcomer, replaces="127.0.0.1:1")[1:])
    assert "nothing answers" in refusal(*with_flags(newcomer, members=f"127.0.0.1:1,{address(dead)},b:1")[1:])
    assert f"add --replaces {address(needed)}" in refusal(*newcomer[1 : newcomer.index("--replaces")])
    assert "is a router" in refusal("cluster", "replace", "--dir", own.directory, "router-0")
    assert all(member["members"][0] == address(needed) for member in members(own))

    # The same command, once it is safe, is all that a replacement on another machine takes.
    with by_hand(newcomer) as process:
        assert any("caught up" in line for line in process.stderr)
        eventually(lambda: own.process(needed["name"])["pid"] is None, "the old node has stopped")
        with own.router(0) as client:
            eventually(lambda: new in listed(client), "it is listed")
    own.expects_dead = {needed["name"]}


def test_a_long_copy_shows_progress_survives_deaths_and_has_no_vote_until_it_ends(own):
    own.run("down")
    own.run("up", "--detach", "--set", "log_retention_mib=1", "--set", "resync_mib_per_s=4")
    with own.router(0) as client:
        client.admin.command("shardCollection", "db.bulk", key={"_id": "hashed"})
        for key in range(0, 240, 8):
            client.db.bulk.insert_many({"_id": key + step, "filler": os.urandom(200_000)} for step in range(8))
    eventually(lambda: all(member["log_base"] > 0 for member in members(own)), "the logs are cut")
    primary = own.process(own.primary("g0"))
    dead, backup = (member for member in members(own) if member["name"] != primary["name"])
    kill(own, dead)

    with by_hand([WAYBILL, "cluster", "replace", "--dir", own.directory, dead["name"]]) as command:
        assert any("copied" in line and "s left" in line for line in command.stderr)
        command.send_signal(signal.SIGINT)
        assert "carries on" in command.stderr.read()
    kill(own, own.process("g0-d"), primary)
    own.run("start", "g0-d")
    campaigns = metric(backup, "campaigns_total")
    eventually(lambda: metric(backup, "campaigns_total") > campaigns + 4, "the backup has stood for election in vain")
    assert [own.process(name)["state"] for name in (backup["name"], "g0-d")] == ["backup", "recovering"]

    own.run("start", primary["name"])
    assert own.run("replace", dead["name"]).strip() == "g0-d"
    wait_until_healthy(own)
    with own.killed(primary["name"]), own.router(1) as client:
        assert client.db.bulk.count_documents({}) == 240
