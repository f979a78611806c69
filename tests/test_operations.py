"""The command line and the processes, as an operator meets them."""

import contextlib
import os
import resource
import shutil
import signal
import socket
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from harness import WAYBILL, Cluster, eventually, free_ports

pytestmark = pytest.mark.waybill_only


@pytest.fixture
def own():
    """A cluster that the test may harm."""
    with Cluster.running(groups=1) as running:
        yield running


def refusal(*arguments):
    done = subprocess.run([WAYBILL, *map(str, arguments)], capture_output=True, text=True, timeout=120, check=False)
    assert done.returncode != 0, done.stdout
    return done.stderr


def members(cluster, group="g0"):
    return cluster.processes(group=group)


def wait_until_healthy(cluster):
    eventually(lambda: all(p["state"] in ("primary", "backup", "up") for p in cluster.processes()), "all are healthy")


def kill(cluster, *processes):
    for process in processes:
        os.kill(process["pid"], signal.SIGKILL)
    for process in processes:
        eventually(lambda name=process["name"]: cluster.process(name)["pid"] is None, "it is gone")


def metric(process, name):
    page = urllib.request.urlopen(process["http"] + "/metrics", timeout=30).read().decode()
    return next(float(line.split()[1]) for line in page.splitlines() if line.startswith(f"waybill_{name} "))


def test_mistakes_are_explained_and_leave_nothing_behind(tmp_path):
    assert "cache_mib" in refusal("cluster", "up", "--dir", tmp_path, "--set", "cache=1")
    assert "cluster up" in refusal("cluster", "status", "--dir", tmp_path)
    with free_ports() as port, socket.create_server(("127.0.0.1", port)):
        assert "--port" in refusal("cluster", "up", "--dir", tmp_path, "--port", port)
    assert not list(tmp_path.iterdir())


def test_of_clusters_started_at_once_on_one_port_exactly_one_comes_up(tmp_path):
    with free_ports() as port:
        clusters = [Cluster(tmp_path / str(number), port) for number in range(4)]
        up = [WAYBILL, "cluster", "up", "--detach", "--groups", "1", "--port", str(port), "--dir"]
        starts = [subprocess.Popen([*up, cluster.directory]) for cluster in clusters]
        started = [cluster for cluster, start in zip(clusters, starts) if start.wait() == 0]
        try:
            assert [all(process["pid"] for process in cluster.processes()) for cluster in started] == [True]
        finally:
            for cluster in started:
                cluster.run("down")


def test_a_running_node_is_not_started_twice(own):
    assert "already running" in refusal("cluster", "start", "--dir", own.directory, "g0-a")
    assert "--groups 1" in refusal("cluster", "up", "--dir", own.directory, "--groups", 2)
    command = Path(f"/proc/{own.process('g0-a')['pid']}/cmdline").read_text().split("\0")[1:-1]
    assert "another process is using" in refusal(*command)


def test_status_tells_the_dead_from_the_paused(own):
    paused, dead, _ = members(own)
    os.kill(paused["pid"], signal.SIGSTOP)
    with own.killed(dead["name"]):
        eventually(lambda: own.process(dead["name"])["pid"] is None, "it is gone")
        seen = [(member["pid"], member["state"]) for member in members(own)[:2]]
        assert seen == [(paused["pid"], "unreachable"), (None, "unreachable")]
        os.kill(paused["pid"], signal.SIGCONT)


def test_a_later_up_keeps_the_data_and_refills_a_missing_directory(own):
    with own.router(0) as client:
        client.db.pallets.insert_one({"_id": 7})
    lost = own.process("g0-a")
    own.run("down")
    assert all(process["pid"] is None for process in own.processes())
    shutil.rmtree(lost["data_dir"])
    assert own.run("up", "--detach").strip() == own.uri
    wait_until_healthy(own)
    assert metric(lost, "lost_disks_total") == 1
    with own.router(1) as client:
        assert list(client.db.pallets.find()) == [{"_id": 7}]


def test_sigterm_hands_over(own):
    old = own.process(own.primary("g0"))
    os.kill(old["pid"], signal.SIGTERM)
    eventually(lambda: own.process(old["name"])["pid"] is None, "it is gone")
    assert own.primary("g0") != old["name"]
    assert Path(old["log_file"]).read_text().rstrip().endswith("stopped")
    own.run("start", old["name"])


def test_vouching_needs_consent_and_frees_a_rebooted_node(own):
    with own.router(0) as client:
        client.db.pallets.insert_one({"_id": 7})
        gone, rebooted, _ = members(own)
        kill(own, gone, rebooted)
        os.remove(rebooted["mark_file"])
        own.run("start", rebooted["name"])
        eventually(lambda: "vouch" in (own.process(rebooted["name"])["waiting_for"] or ""), "it waits for its peer")

        assert "lose acknowledged writes" in refusal("cluster", "vouch", "--dir", own.directory, rebooted["name"])
        with pytest.raises(urllib.error.HTTPError, match="403"):
            urllib.request.urlopen(rebooted["http"] + "/vouch", data=b"", timeout=30)
        for from_a_page in ({"Host": "rebound.example:7401"}, {"Origin": "http://rebound.example:7401"}):
            headers = {"Waybill-Cluster": own.name, "Waybill-Accept-Data-Loss": "true", **from_a_page}
            vouch = urllib.request.Request(rebooted["http"] + "/vouch", b"", headers)
            with pytest.raises(urllib.error.HTTPError, match="403"):
                urllib.request.urlopen(vouch, timeout=30)
        with pytest.raises(urllib.error.HTTPError, match="403"):
            urllib.request.urlopen(urllib.request.Request(rebooted["http"] + "/status", headers={"Host": "rebound.example"}), timeout=30)
        assert own.process(rebooted["name"])["state"] == "recovering"

        own.run("vouch", rebooted["name"], "--accept-data-loss")
        own.primary("g0")
        assert client.db.pallets.find_one() == {"_id": 7}
    own.run("start", gone["name"])


def test_running_out_of_descriptors_is_explained_and_survived(own):
    router = own.process("router-0")
    resource.prlimit(router["pid"], resource.RLIMIT_NOFILE, (128, 128))
    with contextlib.ExitStack() as sockets:
        for _ in range(200):
            sockets.enter_context(socket.create_connection(("127.0.0.1", router["port"])))
        eventually(lambda: "out of file descriptors" in Path(router["log_file"]).read_text(), "it complains")
    with own.router(0) as client:
        client.db.pallets.insert_one({"_id": 7})


def test_strangers_on_the_internal_ports_harm_nothing(own):
    for node in members(own):
        for port in (7400, 7401):
            for garbage in (b"GET / HTTP/1.1\r\n\r\n", b"\x04\0\0\0" + b"\xff" * 100, b"\0" * 100):
                with socket.create_connection((node["ip"], port), timeout=30) as stranger:
                    stranger.sendall(garbage)
                    with contextlib.suppress(ConnectionResetError):
                        while stranger.recv(4096):
                            pass
    with own.router(0) as client:
        client.db.pallets.insert_one({"_id": 7})
