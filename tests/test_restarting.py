"""Rolling restarts and the spreading of primaries, neither of which a client may notice; and format versions."""

import os
import re
import signal
import socket
import struct
import subprocess
import time
from collections import Counter
from pathlib import Path

import pytest
from harness import WAYBILL, Cluster, eventually, fails
from test_bench import bench
from test_operations import kill, members, refusal, wait_until_healthy
from test_replacement import by_hand, command_of
from traffic import Traffic

pytestmark = pytest.mark.waybill_only


@pytest.fixture
def own():
    with Cluster.running(groups=1) as running:
        yield running


def primaries(cluster):
    return {p["group"]: (p["name"], p["term"]) for p in cluster.processes() if p["state"] == "primary"}


def test_no_error_reaches_an_application_during_a_rolling_restart():
    with Cluster.running(groups=2) as cluster, Traffic.running(cluster.uri) as traffic:
        before = {process["pid"] for process in cluster.processes()}
        with bench(cluster.uri, traffic.client.peak, "--rate", 300, "--seconds", 1000) as job:
            job.wait_for("move p99")
            subprocess.run([WAYBILL, "cluster", "restart", "--dir", cluster.directory], check=True, timeout=600)
            job.process.send_signal(signal.SIGINT)
            report = job.finish(0)
        assert (report["failures"], report["wrong_answers"]) == (0, 0)
        assert not before & {process["pid"] for process in cluster.processes()}


def test_a_stopping_router_and_primary_let_an_open_transaction_commit(own):
    with own.router(0) as client:
        client.db.pallets.insert_one({"_id": 7})
        for name, says in [(own.primary("g0"), "asked to stop"), ("router-0", "draining")]:
            process = own.process(name)
            with client.start_session() as session, session.start_transaction():
                client.db.pallets.update_one({"_id": 7}, {"$inc": {"moves": 1}}, session=session)
                os.kill(process["pid"], signal.SIGTERM)
                eventually(lambda p=process, says=says: says in Path(p["log_file"]).read_text(), "it begins to stop")
                client.db.pallets.update_one({"_id": 7}, {"$inc": {"moves": 1}}, session=session)
            eventually(lambda name=name: own.process(name)["pid"] is None, "it has stopped")
            own.run("start", name)
        assert client.db.pallets.find_one() == {"_id": 7, "moves": 4}


def test_an_open_cursor_gets_the_whole_of_a_drain_that_was_set_live():
    drain_s = 22  # Longer than the 20 s that a restart allows beyond it.
    with Cluster.running(groups=1, settings={"drain_s": 0}) as cluster, cluster.router(0) as client:
        cluster.run("settings", f"drain_s={drain_s}")
        log = Path(cluster.process("router-0")["log_file"])
        eventually(lambda: "now override" in log.read_text(), "the router obeys")
        client.db.pallets.insert_many({} for _ in range(9))
        report = client.db.pallets.find(batch_size=2)
        next(report)
        began = time.monotonic()
        cluster.run("restart", "router-0")
        assert time.monotonic() - began >= drain_s
        assert "out of time" in log.read_text()


def test_a_closing_router_has_its_only_clients_repeat_what_it_held():
    with Cluster.running(groups=1, settings={"drain_s": 4}) as cluster, cluster.router(0) as client:
        client.db.pallets.insert_one({"moves": 0})
        moves = 0
        with by_hand([WAYBILL, "cluster", "restart", "--dir", cluster.directory, "router-0"]) as restart:
            while restart.poll() is None:
                moves += client.db.pallets.update_many({}, {"$inc": {"moves": 1}}).modified_count
        assert client.db.pallets.find_one()["moves"] == moves


def test_a_transaction_that_never_ends_does_not_keep_a_primary_from_stopping(own):
    with own.router(0) as client, client.start_session() as session:
        session.start_transaction()
        client.db.pallets.insert_one({"_id": 7}, session=session)
        primary = own.process(own.primary("g0"))
        own.run("restart", primary["name"])
        assert "handing over" in Path(primary["log_file"]).read_text()


def test_a_restart_refuses_to_stop_what_is_needed_and_can_be_interrupted(own):
    with own.killed("g0-a"):
        assert "a majority needs it, because g0-a" in refusal("cluster", "restart", "--dir", own.directory)
    with own.killed("router-0"):
        assert "clients need it" in refusal("cluster", "restart", "--dir", own.directory, "router-1")
    wait_until_healthy(own)
    with by_hand([WAYBILL, "cluster", "restart", "--dir", own.directory]) as command:
        assert any("s left" in line for line in command.stderr)
        command.send_signal(signal.SIGINT)
        assert re.search("not restarted: .*router-1", command.stderr.read())
    wait_until_healthy(own)


def test_a_restart_waits_for_a_backup_that_has_stalled(own):
    wait_until_healthy(own)
    stalled, other = (it for it in own.processes() if it.get("group") == "g0" and it["state"] == "backup")
    os.kill(stalled["pid"], signal.SIGSTOP)
    with by_hand([WAYBILL, "cluster", "restart", "--dir", own.directory, other["name"]]) as command:
        try:
            assert f"must wait, because {stalled['name']}" in command.stderr.readline()
            assert own.process(other["name"])["pid"] == other["pid"]
        finally:
            os.kill(stalled["pid"], signal.SIGCONT)
        assert command.wait(120) == 0
    assert own.process(other["name"])["pid"] != other["pid"]


def test_primaries_spread_over_zones_after_an_outage_and_then_stay():
    with Cluster.running(groups=6) as cluster:
        cluster.run("down")
        cluster.run("up", "--detach", "--zones")
        zone = [process for process in cluster.processes() if process["name"].endswith("-c")]
        kill(cluster, *zone)
        eventually(lambda: len(primaries(cluster)) == 7, "every group has a primary")

        def spread():
            return Counter(name[-1] for group, (name, _) in primaries(cluster).items() if group != "catalog")

        with Traffic.running(cluster.uri):
            for process in zone:
                cluster.run("start", process["name"])
            eventually(lambda: spread() == {"a": 2, "b": 2, "c": 2}, "the primaries are even")
            settled = primaries(cluster)
            # Longer than a group waits before it offers to hand over again.
            time.sleep(8)
            assert primaries(cluster) == settled


def test_a_preferred_zone_leads_every_group_until_the_preference_ends():
    with Cluster.running(groups=2) as cluster:
        cluster.run("down")
        cluster.run("up", "--detach", "--zones")
        admin = cluster.router(0).admin

        def zones():
            return sorted(name[-1] for name, _ in primaries(cluster).values())

        assert admin.command("preferZone", "zone-d", check=False)["code"] == 2
        eventually(lambda: admin.command("preferZone", "zone-c", check=False)["ok"], "the router knows the zones")
        assert admin.command("balancerStatus")["preferredZone"] == "zone-c"
        with Traffic.running(cluster.uri):
            eventually(lambda: zones() == ["c"] * 3, "that zone has every primary")
            cluster.run("prefer-zone", "--none")
            eventually(lambda: zones() == ["a", "b", "c"], "the primaries are spread again")
        assert "preferredZone" not in admin.command("balancerStatus")


def test_in_one_place_a_member_that_returns_causes_no_election(own):
    with own.killed(old := own.primary("g0")):
        eventually(lambda: own.primary("g0") != old, "another is elected")
        elected = primaries(own)
    time.sleep(8)
    assert primaries(own) == elected


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return struct.pack("<I", crc ^ 0xFFFFFFFF)


def log_segment_of_version(version):
    """One frame, holding one state record."""
    payload = bytes([1, version])
    record_header = struct.pack("<I", len(payload)) + crc32c(payload)
    header = struct.pack("<QQI", 7, 1_000_000, len(record_header + payload))
    return header + crc32c(record_header + header) + record_header + payload


def test_every_file_of_an_unknown_version_is_refused_and_left_alone(own):
    node = members(own)[0]
    command, data = [word for word in command_of(node)[1:] if word != "--new-group"], Path(node["data_dir"])
    mark = struct.pack("<I", 99) + bytes(30)
    files = {
        data / "log/00009999.log": log_segment_of_version(99),
        data / "store/format.99": b"",
        Path(node["mark_file"]): mark + crc32c(mark),
    }
    with own.killed(node["name"]):
        eventually(lambda: own.process(node["name"])["pid"] is None, "it is gone")
        for path, contents in files.items():
            original = path.read_bytes() if path.exists() else None
            path.write_bytes(contents)
            assert "has format version 99, and this build of Waybill knows only" in refusal(*command), path
            assert path.read_bytes() == contents
            path.unlink() if original is None else path.write_bytes(original)

    layout = own.directory / "cluster.toml"
    original = layout.read_text()
    layout.write_text(re.sub(r"format = \d+", "format = 99\nunheard_of = true", original))
    try:
        assert "has format version 99" in refusal("cluster", "status", "--dir", own.directory)
    finally:
        layout.write_text(original)


def test_a_link_of_an_unknown_version_is_refused(own):
    node = members(own)[0]
    greeting = bytes([99]) + b"whatever that version goes on to say"
    with socket.create_connection((node["ip"], 7400), timeout=30) as link:
        link.sendall(struct.pack("<I", len(greeting)) + crc32c(greeting) + greeting)
        assert b"the caller speaks format version 99" in link.makefile("rb").read()
    eventually(lambda: "format version 99" in Path(node["log_file"]).read_text(), "the node logs it")


def test_a_process_outlives_the_hangup_that_it_gets_if_paused_as_its_starter_exits():
    with Cluster.running(groups=1) as cluster:
        pids = [process["pid"] for process in cluster.processes()]
        for pid in pids:
            for number in (signal.SIGSTOP, signal.SIGHUP, signal.SIGCONT):
                os.kill(pid, number)
        wait_until_healthy(cluster)
        assert [process["pid"] for process in cluster.processes()] == pids


def test_no_process_is_stopped_if_this_build_could_not_take_a_nodes_place(own):
    node = members(own)[-1]
    store, pids = Path(node["data_dir"]) / "store", [member["pid"] for member in members(own)]
    (older, mark), check = sorted(store.glob("format.*")), [*command_of(node)[1:], "--check"]
    older.unlink()
    for version, words in {99: "could not start", 29: "stop every process"}.items():
        other = mark.rename(store / f"format.{version}")
        try:
            assert words in refusal("cluster", "restart", "--dir", own.directory)
            assert words in refusal(*check)
        finally:
            other.rename(mark)
    subprocess.run([WAYBILL, *check], check=True, timeout=30)
    assert [member["pid"] for member in members(own)] == pids


def test_a_check_refuses_what_no_node_would_start_with(own, tmp_path):
    node, pids = own.process("g0-a"), [process["pid"] for process in own.processes()]
    check, missing = [*command_of(node)[1:], "--check"], tmp_path / "missing"
    for setting in ("secrets_dir", "vmclock_device"):
        assert str(missing) in refusal(*check, "--set", f"{setting}={missing}")
    mistakes = [("--cluster", "other", "belongs to cluster"), ("--data-dir", missing, "no node has run"), ("--group", "g7", "has the mark")]
    for flag, value, words in [*mistakes, ("--mark-dir", "/proc", "not on tmpfs")]:
        place = check.index(flag) + 1
        assert words in refusal(*check[:place], value, *check[place + 1 :])
    assert "would not come back" in refusal("cluster", "restart", "--dir", own.directory, "--set", f"vmclock_device={missing}")
    assert [process["pid"] for process in own.processes()] == pids
    assert not missing.exists() and "vmclock" not in (own.directory / "cluster.toml").read_text()
    os.remove(node["mark_file"])
    subprocess.run([WAYBILL, *check], check=True, timeout=30)


def test_starting_a_process_that_exits_at_once_fails_and_says_why(own):
    node, router = own.process("g0-a"), own.process("router-1")
    kill(own, node, router)
    (unknown := Path(node["data_dir"], "store", "format.999")).touch()
    assert "999" in refusal("cluster", "start", "--dir", own.directory, "g0-a").splitlines()[-1]
    unknown.unlink()
    own.run("start", "g0-a")
    with socket.create_server(("127.0.0.1", router["port"])):
        assert f"127.0.0.1:{router['port']}" in refusal("cluster", "start", "--dir", own.directory, "router-1").splitlines()[-1]
    own.run("start", "router-1")


def test_finalising_needs_every_member_and_this_builds_version(own):
    with own.router(0) as client:
        versions = client.admin.command("clusterVersion")
        with fails(20, mentioning="cannot finalise"):
            client.admin.command("finalizeUpgrade", versions["newest"] + 1)
        with own.killed(members(own)[0]["name"]):
            assert "does not answer" in refusal("cluster", "finalize", "--dir", own.directory)
        groups = lambda: client.admin.command("clusterStatus")["groups"]
        eventually(lambda: all("newest_format" in it for group in groups() for it in group["members"]), "the router reaches all")
        own.run("finalize")
        after = client.admin.command("clusterVersion")
        assert {after["version"], *(group["version"] for group in after["groups"])} == {versions["newest"]}
