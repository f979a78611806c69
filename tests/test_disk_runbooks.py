"""The runbooks for members, disks and vouching, followed to the letter on real processes."""

import contextlib
import mmap
import os
import re
import shutil
import signal
import struct
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import pymongo
import pytest
from bson import json_util
from harness import ROOT, WAYBILL, Cluster, eventually, fails, ids
from pymongo.errors import PyMongoError
from test_operations import metric
from traffic import Traffic

from drills import launcher

pytestmark = pytest.mark.waybill_only

WRITES = 50


@pytest.fixture
def own():
    """A cluster that the test may harm."""
    with Cluster.running(groups=1) as running:
        yield running


def waybill(*arguments):
    return subprocess.run([WAYBILL, *map(str, arguments)], capture_output=True, text=True, timeout=120, check=False)


def members(cluster):
    return cluster.processes(group="g0")


def roles(cluster):
    """The primary and then the backups, once all three are well."""

    def listed_if_well():
        # The same listing is checked and returned, since in the next a member may be too slow to answer.
        listed = sorted(members(cluster), key=lambda member: member["state"] != "primary")
        return [it["state"] for it in listed] == ["primary", "backup", "backup"] and listed

    return eventually(listed_if_well, "g0 is well")


def kill(cluster, *nodes):
    cluster.kill(*(node["name"] for node in nodes))
    eventually(lambda: not any(cluster.process(node["name"])["pid"] for node in nodes), "they are gone")


def start(cluster, *nodes):
    for node in nodes:
        cluster.run("start", node["name"])


def waits_for(cluster, node, words):
    eventually(lambda: words in (cluster.process(node["name"]).get("waiting_for") or ""), f"it waits for {words}")


def write(cluster, keys):
    with cluster.router(0) as client:
        for key in keys:
            client.freight.pallets.insert_one({"_id": key})


def read(cluster):
    with cluster.router(0) as client:
        return sorted(ids(client.freight.pallets.find()))


def assert_unserved(cluster):
    with pytest.raises(PyMongoError), pymongo.timeout(4):
        read(cluster)
    assert "NO PRIMARY: g0." in cluster.verdict()


class VmClock:
    """A file that stands in for /dev/vmclock0."""

    def __init__(self, path):
        self.path, self.generation = path, 7
        head = struct.pack("<4sIH14xQ", b"VCLK", 4096, 1, 1 << 8)
        path.write_bytes((head.ljust(104, b"\0") + struct.pack("<Q", self.generation)).ljust(4096, b"\0"))

    def load_snapshot(self):
        self.generation += 1
        with self.path.open("r+b") as file:
            os.pwrite(file.fileno(), struct.pack("<Q", self.generation), 104)


@contextlib.contextmanager
def started_with(cluster, node, command, clock):
    """Runs a member as on a machine of its own, which has that device."""
    with open(node["log_file"], "a") as log:
        process = subprocess.Popen([*command, f"--set=vmclock_device={clock.path}"], stderr=log)
    # So that the launcher's commands find it.
    started = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()[19]
    next(cluster.directory.glob(f"*/{node['name']}.pid")).write_text(f"{process.pid}\n{started}\n")
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def command_of(node):
    return [word for word in Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1] if word != "--new-group"]


def test_a_machine_restored_with_its_memory_waits_for_the_member_that_has_the_writes(own, tmp_path):
    """The story of bugs/machine_restored_with_its_memory.py, on a machine that has the device."""
    primary, old, third = roles(own)
    command, clock = command_of(old), VmClock(tmp_path / "vmclock")
    own.expects_dead.add(old["name"])
    kill(own, old)
    with started_with(own, old, command, clock), open(old["mark_file"], "r+b") as file:
        roles(own)
        memory = mmap.mmap(file.fileno(), 0)
        # The kernel does see the first store through a mapping. The node seals its next mark after that.
        memory[0] = memory[0]
        sealed = memory[:]
        write(own, [-1])
        eventually(lambda: memory[:] != sealed, "it has marked a later sync")
    shutil.copytree(old["data_dir"], tmp_path / "disk")
    mark = memory[:]

    with started_with(own, old, command, clock):
        roles(own)
        kill(own, third)
        write(own, range(WRITES))
        kill(own, primary)
    shutil.rmtree(old["data_dir"])
    shutil.move(tmp_path / "disk", old["data_dir"])
    memory[:] = mark
    clock.load_snapshot()

    with started_with(own, old, command, clock):
        start(own, third)
        waits_for(own, old, "as after a reboot")
        assert_unserved(own)
        start(own, primary)
        assert read(own) == list(range(-1, WRITES))
        roles(own)


def test_a_running_node_stops_when_its_machine_is_restored_but_not_for_a_crash(own, tmp_path):
    _, node, other = roles(own)
    command, clock = command_of(node), VmClock(tmp_path / "vmclock")
    kill(own, node)
    with started_with(own, node, command, clock):
        roles(own)
    kill(own, other)
    with started_with(own, node, command, clock) as process:
        write(own, [1])
        clock.load_snapshot()
        assert process.wait(60) == 1
    assert "restored from a snapshot" in Path(node["log_file"]).read_text()

    refused = waybill(*command[1:], f"--set=vmclock_device={tmp_path / 'missing'}")
    assert refused.returncode == 1 and "cannot use vmclock_device" in refused.stderr
    start(own, node, other)
    assert read(own) == [1]


def open_to_others(directory):
    for path in directory.iterdir():
        if path.stat().st_mode & 0o077:
            yield from open_to_others(path) if path.is_dir() else [path]


def test_no_other_user_can_read_what_waybill_writes_or_once_wrote(own, tmp_path):
    write(own, [1])
    assert not list(open_to_others(own.directory))
    assert not [node for node in members(own) if os.stat(node["mark_file"]).st_mode & 0o077]
    for verb in ("backup", "export"):
        done = waybill(verb, "--uri", own.uri, "--to", tmp_path / verb)
        assert done.returncode == 0, done.stderr
    assert len(list(tmp_path.iterdir())) == 2 and not list(open_to_others(tmp_path))

    # As an earlier release left it, under systemd.
    own.run("down")
    for path in own.directory.rglob("*"):
        path.chmod(0o755 if path.is_dir() else 0o644)
    own.run("up", "--detach")
    assert read(own) == [1]
    assert {path.name for path in open_to_others(own.directory)} <= {"cluster.toml", f"cluster.{own.name}"}


def lose_disks(cluster, *nodes):
    kill(cluster, *nodes)
    for node in nodes:
        shutil.rmtree(node["data_dir"])
    start(cluster, *nodes)


def reboot(cluster, node):
    kill(cluster, node)
    os.remove(node["mark_file"])
    start(cluster, node)


def vouch(cluster, node):
    cluster.run("vouch", node["name"], "--accept-data-loss")


def post_vouch(node, headers):
    try:
        return urllib.request.urlopen(urllib.request.Request(node["http"] + "/vouch", b"", headers), timeout=30).status
    except urllib.error.HTTPError as refusal:
        return refusal.code


def test_vouching_over_http_takes_every_header_of_the_runbook(own):
    write(own, [1])
    gone, rebooted, _ = roles(own)
    kill(own, gone)
    reboot(own, rebooted)
    waits_for(own, rebooted, "vouch for its disk")
    assert_unserved(own)

    command = re.search(r"`curl -X POST (.*?)`", (ROOT / "docs/operate/disasters.md").read_text())[1]
    headers = dict(re.findall(r"-H '(.*?): (.*?)'", command.replace("NAME", own.name)))
    consent = "Waybill-Accept-Data-Loss"
    for wrong in ({"Waybill-Cluster": own.name}, {consent: "true"}, {**headers, consent: "false"}):
        assert post_vouch(rebooted, wrong) == 403
    assert own.process(rebooted["name"])["state"] == "recovering"
    assert post_vouch(rebooted, headers) == 200
    assert read(own) == [1]
    start(own, gone)
    roles(own)


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_after_two_lost_disks_the_survivor_is_vouched_for(own, is_rebooted):
    write(own, range(WRITES))
    survivor, *lost = roles(own)
    lose_disks(own, *lost)
    if is_rebooted:
        reboot(own, survivor)
    for node in lost:
        waits_for(own, node, f"vouch for member {'abc'.index(survivor['name'][-1]) + 1}")
    assert_unserved(own)
    vouch(own, survivor)
    write(own, [WRITES])
    roles(own)
    kill(own, survivor)
    assert read(own) == list(range(WRITES + 1))
    start(own, survivor)


def verdicts(cluster):
    """From the launcher's directory, and through a router."""
    return [cluster.verdict(), waybill("cluster", "status", "--uri", cluster.uri).stdout]


def says(cluster, words):
    eventually(lambda: all(words in verdict for verdict in verdicts(cluster)), f"the status says: {words}")


ALL_IS_WELL = "Every group has a primary, and all its members."


def test_after_three_lost_disks_the_status_leads_to_a_group_that_serves(own):
    write(own, [1])
    lost = roles(own)
    lose_disks(own, *lost)
    for node in lost:
        waits_for(own, node, "vouch for one")
    vouch(own, lost[0])
    roles(own)
    says(own, "repeat its addShard with acceptDataLoss: true")
    assert not any(ALL_IS_WELL in verdict for verdict in verdicts(own))
    with own.router(0) as client:
        (group,) = client.admin.command("listShards")["shards"]
        client.admin.command("addShard", group["host"], acceptDataLoss=True)
    says(own, ALL_IS_WELL)
    write(own, [2])
    assert read(own) == [2]


def test_full_disks_show_in_the_status_until_there_is_room(own):
    write(own, [1])
    names = [member["name"] for member in roles(own)]
    own.run("restart", names[1], f"--set=disk_reserve_mib={1 << 24}")
    says(own, "Serving, but a member's disk is full: g0.")
    write(own, [2])
    own.run("restart", *names)
    says(own, "NO ROOM FOR WRITES: g0.")
    own.run("restart", *names, "--set=disk_reserve_mib=256")
    says(own, ALL_IS_WELL)
    write(own, [3])
    assert read(own) == [1, 2, 3]


def test_the_launcher_trusts_both_authorities_while_one_replaces_the_other(tmp_path, monkeypatch):
    monkeypatch.setenv("WAYBILL_ADMIN_PASSWORD", "not-a-real-password")
    with Cluster.running(groups=1, settings={"auth": "true", "tls": "true"}) as cluster:
        secrets, new, node = cluster.directory / "secrets", tmp_path / "new", roles(cluster)[1]
        assert waybill("certificates", "--dir", new, f"{node['name']},{node['ip']}").returncode == 0
        both = (secrets / "ca.pem").read_text() + (new / "ca.pem").read_text()
        for path in list(secrets.rglob("ca.pem")):
            path.write_text(both)
        cluster.run("restart", *(member["name"] for member in members(cluster)))
        # The launcher signs a process's certificate with this key as it starts it.
        shutil.copy(new / "ca.key", secrets)
        cluster.run("restart", node["name"])
        assert ALL_IS_WELL in cluster.run("status")


def test_a_member_that_never_returns_is_vouched_past_and_then_replaced(own):
    write(own, range(WRITES))
    gone, rebooted, _ = roles(own)
    kill(own, gone)
    reboot(own, rebooted)
    waits_for(own, rebooted, "vouch for its disk")
    vouch(own, rebooted)
    says(own, "Serving, but short of a member: g0.")
    own.run("replace", gone["name"])
    says(own, ALL_IS_WELL)
    assert read(own) == list(range(WRITES))


def test_writes_that_the_survivor_lacked_are_read_from_a_lost_disk_that_turns_up(own, tmp_path):
    write(own, [0])
    holder, other, survivor = roles(own)
    eventually(lambda: own.process(holder["name"])["lag_entries"] == 0, "the survivor has the first write")
    kill(own, survivor)
    write(own, [1])
    kill(own, holder, other)
    shutil.move(holder["data_dir"], tmp_path / "lost")
    shutil.rmtree(other["data_dir"])
    start(own, holder, other, survivor)
    for node in (holder, other):
        waits_for(own, node, "have lost their disks")
    vouch(own, survivor)
    write(own, [2])
    roles(own)
    assert read(own) == [0, 2]

    kill(own, holder)
    shutil.rmtree(holder["data_dir"])
    shutil.move(tmp_path / "lost", holder["data_dir"])
    start(own, holder)
    roles(own)
    assert metric(holder, "given_up_histories") == 1
    lines = [json_util.loads(line) for line in waybill("given-up", holder["data_dir"]).stdout.splitlines()]
    assert [(line["op"], line["document"]) for line in lines] == [("put", {"_id": 1})]
    write(own, [1])
    (history,) = Path(holder["data_dir"], "store/given-up").iterdir()
    shutil.rmtree(history)
    eventually(lambda: metric(holder, "given_up_histories") == 0, "the alert ends")
    assert read(own) == [0, 1, 2]


def load(cluster, mib):
    with cluster.router(0) as client:
        for _ in range(mib):
            client.freight.ballast.insert_many({"filler": os.urandom(1 << 16)} for _ in range(16))


def test_a_slow_resync_resumes_when_its_member_is_restarted_with_a_higher_rate():
    with Cluster.running(groups=1, settings={"log_retention_mib": 1, "resync_mib_per_s": 1}) as own:
        load(own, 60)
        *others, emptied = roles(own)
        eventually(lambda: all(own.process(it["name"])["log_base"] > 0 for it in others), "the logs are trimmed")
        lose_disks(own, emptied)
        eventually(lambda: (own.process(emptied["name"])["progress"] or {}).get("done", 0) > 2 << 20, "it is copying")
        says(own, "Serving, but short of a member: g0.")
        own.run("restart", emptied["name"], "--set=resync_mib_per_s=256")
        says(own, ALL_IS_WELL)
        assert metric(emptied, "resync_bytes_reused_total") > 0


def test_a_damaged_store_is_found_and_mended_and_its_alert_clears_at_a_restart():
    with Cluster.running(groups=1, settings={"log_retention_mib": 1}) as own:
        load(own, 8)
        damaged = roles(own)[1]
        live = Path(damaged["data_dir"], "store/live")
        eventually(lambda: own.process(damaged["name"])["log_base"] > 0 and list(live.glob("*.blob")), "it has flushed")
        kill(own, damaged)
        for path in live.glob("*.blob"):
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), b"rot", 1000)
        start(own, damaged)
        eventually(lambda: own.process(damaged["name"])["resyncs"], "it has copied a sound store")
        assert metric(damaged, "damaged_stores_total") > 0
        own.run("restart", damaged["name"])
        assert metric(damaged, "damaged_stores_total") == 0


def test_a_full_group_refuses_deletions_but_reads_and_drops(own):
    write(own, [1])
    own.run("restart", *(member["name"] for member in roles(own)), f"--set=disk_reserve_mib={1 << 24}")
    says(own, "NO ROOM FOR WRITES: g0.")
    with own.router(0) as client:
        with fails(14031):
            client.freight.pallets.delete_one({})
        assert read(own) == [1]
        client.freight.pallets.drop()
    assert read(own) == []


def is_ready(node):
    with contextlib.suppress(OSError):
        return urllib.request.urlopen(node["http"] + "/ready", timeout=30).status == 200


def test_a_rolling_restart_by_hand_shows_the_application_no_error(own):
    with Traffic.running(own.uri, reruns_transactions=True) as traffic:
        for node in roles(own):
            eventually(lambda: all(map(is_ready, members(own))), "the others are ready")
            os.kill(node["pid"], signal.SIGTERM)
            eventually(lambda name=node["name"]: not own.process(name)["pid"], "it has exited")
            start(own, node)
            traffic.flows()


def test_a_backup_that_is_paused_until_its_links_are_cut_costs_no_election_and_catches_up(own):
    """The kernel gives up on a link whose far end has taken nothing for 2.5 s."""
    primary, paused, _ = roles(own)
    with launcher.paused([paused["pid"]]):
        load(own, 40)
        eventually(lambda: "timed out" in Path(primary["log_file"]).read_text(), "its link is cut")
        write(own, [1])
    eventually(lambda: own.process(primary["name"])["lag_entries"] == 0, "it has caught up")
    assert [member["term"] for member in roles(own)] == [primary["term"]] * 3
