"""Changing settings, certificates and primaries while the cluster runs, as docs/operate/repair.md and docs/operate/security.md describe it."""

import contextlib
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
from harness import Cluster, eventually, fails
from pymongo import MongoClient
from test_bench import bench
from test_restarting import primaries
from test_tls import fetch, waybill
from test_watching import value

from drills import launcher

pytestmark = pytest.mark.waybill_only

PASSWORD = "admin-s3cret"


@pytest.fixture(scope="module")
def cluster():
    """Each group has a member on each of the machines db-a, db-b and db-c."""
    with Cluster.running(groups=2) as running:
        for letter in "abc":
            with on_machine(letter):
                running.run("restart", *(f"{group}-{letter}" for group in ("catalog", "g0", "g1")))
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with MongoClient(cluster.uri) as connected:
        yield connected


def on_machine(letter):
    return mock.patch.dict(os.environ, WAYBILL_MACHINE=f"db-{letter}")


def control(uri, verb, *words, code=0):
    done = waybill("cluster", verb, "--uri", uri, *words, WAYBILL_PASSWORD=PASSWORD if "@" in uri else "")
    assert done.returncode == code, done.stdout + done.stderr
    return done.stdout + done.stderr


def test_a_routers_setting_changes_at_once_and_outlasts_a_restart(cluster, db):
    db.things.insert_many({} for _ in range(5))

    def has_room_for_three_cursors(router):
        with cluster.router(router) as client, client.start_session() as session:
            replies = [client[db.name].command("find", "things", batchSize=1, check=False, session=session) for _ in range(3)]
            opened = [reply["cursor"]["id"] for reply in replies if reply["ok"]]
            client[db.name].command("killCursors", "things", cursors=opened, session=session)
            return len(opened) == 3

    with ThreadPoolExecutor() as pool:
        uris = [f"mongodb://127.0.0.1:{port}/" for port in cluster.ports]
        list(pool.map(control, uris, ["settings"] * 2, ["cursors_max=4", "slow_command_ms=0"]))
    assert control(cluster.uri, "settings").count("the whole cluster's") == 2
    eventually(lambda: not any(map(has_room_for_three_cursors, (0, 1))), "both routers obey")
    cluster.restart("router-1")
    eventually(lambda: not has_room_for_three_cursors(1), "it obeys again")
    slow = value(cluster.process("router-1"), "waybill_slow_commands_total")
    has_room_for_three_cursors(1)
    assert value(cluster.process("router-1"), "waybill_slow_commands_total") >= slow + 3
    assert "the whole cluster's" not in control(cluster.uri, "settings", "--reset=cursors_max", "--reset=slow_command_ms")
    eventually(lambda: all(map(has_room_for_three_cursors, (0, 1))), "both have their own again")


def test_a_node_that_was_away_catches_up_and_keeps_the_setting_without_routers(cluster):
    with on_machine("a"):
        with cluster.killed("g1-a"):
            said = control(cluster.uri, "settings", f"disk_reserve_mib={1 << 24}")
            assert f"g1 at {cluster.process('g1-a')['ip']}:7400 did not answer" in said
        eventually(lambda: cluster.process("g1-a")["disk_full"], "it follows")
        with cluster.killed("router-0"), cluster.killed("router-1"):
            cluster.restart("g1-a")
            eventually(lambda: cluster.process("g1-a")["disk_full"], "it remembers")
    # The catalog must still have room for this.
    control(cluster.uri, "settings", "--reset", "disk_reserve_mib")
    eventually(lambda: not any(process.get("disk_full") for process in cluster.processes()), "all have room")


def test_mistakes_are_refused_by_name_and_change_nothing(cluster, client):
    assert "cache_mib is read only when a process starts" in control(cluster.uri, "settings", "drain_s=1", "cache_mib=9", code=1)
    assert "auth is read only when" in control(cluster.uri, "settings", "auth=true", code=1)
    for change, why in [({"slow_ms": 1}, "slow_ms is not a setting"), ({"history_s": 1}, "from 5"), ({"drain_s": -1}, "drain_s"), ({}, "needs")]:
        with fails(2, mentioning=why):
            client.admin.command("changeSettings", change)
    with fails(14):
        client.admin.command("changeSettings", {"drain_s": "soon"})
    assert "no group" in control(cluster.uri, "step-down", "g9", code=1)
    assert "db-c" in control(cluster.uri, "empty", "db-z", code=1)
    assert "no certificates" in control(cluster.uri, "reload-certificates", code=1)
    listed = client.admin.command("listSettings")
    assert not any(setting["changed"] for setting in listed["settings"]) and not listed["emptiedMachines"]


def test_no_error_reaches_the_main_job_while_primaries_are_moved(cluster, db):
    def machines():
        return {name[-1] for name, _ in primaries(cluster).values()}

    with bench(cluster.uri, db, "--rate", 300, "--seconds", 1000) as job:
        job.wait_for("move p99")
        control(cluster.uri, "empty", "db-a")
        assert "a" not in machines()
        for group in ("g0", "g0", "catalog"):
            term = cluster.process(cluster.primary(group))["term"]
            control(cluster.uri, "step-down", group)
            assert cluster.process(cluster.primary(group))["term"] > term and "a" not in machines()
        control(cluster.uri, "empty", "db-b")
        assert machines() == {"c"} and "db-a, db-b" in control(cluster.uri, "settings")
        assert "every member of" in control(cluster.uri, "empty", "db-c", code=1)
        assert "no secondary" in control(cluster.uri, "step-down", "g0", code=1)
        job.process.send_signal(signal.SIGINT)
        report = job.finish(0)
    assert (report["failures"], report["wrong_answers"]) == (0, 0)

    with on_machine("c"), cluster.killed("g0-c"):
        assert cluster.primary("g0") != "g0-c"
    eventually(lambda: cluster.primary("g0") == "g0-c", "the emptied machine hands it back")
    for machine in ("db-a", "db-b"):
        control(cluster.uri, "empty", machine, "--undo")
    eventually(lambda: len(machines()) > 1, "the primaries are spread again")


def test_a_router_that_has_yet_to_reach_a_primary_waits_to_step_it_down():
    with Cluster.running(groups=1, settings={"election_timeout_ms": 10_000}) as cluster, ThreadPoolExecutor(1) as pool:
        old = cluster.primary("g0")
        with launcher.paused([cluster.process(old)["pid"]]):
            cluster.restart(cluster.processes(kind="router")[0]["name"])
            router = cluster.router(0)
            stepping = pool.submit(router.admin.command, "stepDownPrimary", "g0")
            time.sleep(0.3)
        with router:
            stepping.result()
        assert cluster.primary("g0") != old
        # A gentle stop would wait out the long timeout.
        cluster.expects_dead = {process["name"] for process in cluster.processes()}
        cluster.kill(*cluster.expects_dead)


def test_the_authority_is_changed_without_a_restart(tmp_path):
    with contextlib.ExitStack() as stack:
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD):
            secure = stack.enter_context(Cluster.running(groups=1, settings={"auth": "true", "tls": "true"}))
        old, new, both, processes = secure.directory / "secrets", tmp_path / "next", tmp_path / "both.pem", secure.processes()
        new.mkdir()
        shutil.copy(old / "operator.password", new)
        waybill("certificates", "--dir", new, *(f"{it['name']},{it['ip']},127.0.0.1" for it in processes)).check_returncode()
        both.write_text((old / "ca.pem").read_text() + (new / "ca.pem").read_text())
        uri = f"mongodb://admin@127.0.0.1:{secure.ports[0]}/?tls=true&tlsCAFile={both}"
        client = stack.enter_context(MongoClient(uri, password=PASSWORD))

        def give(name, source, code=0):
            for process in processes:
                shutil.copy(str(source).format(**process), old / process["name"] / name)
            said = control(uri, "reload-certificates", code=code)
            assert said.count(": reloaded") == (0 if code else len(processes))
            client.test.things.insert_one({})
            return said

        def answers(trusted, identity):
            context = ssl.create_default_context(cafile=trusted / "ca.pem")
            context.load_cert_chain(identity / "monitor.pem")
            return {fetch(process["http"] + "/status", context) for process in processes}

        client.admin.command("createUser", "watcher", pwd=PASSWORD, roles=["clusterMonitor"])
        for words in (["reload-certificates"], ["settings", "drain_s=1"], ["step-down", "g0"], ["empty", socket.gethostname()]):
            assert "not authorized" in control(uri.replace("admin@", "watcher@"), *words, code=1)

        shutil.copytree(old, tmp_path / "kept")
        assert "does not accept" in give("member.pem", new / "{name}/member.pem", code=1), "the first step was skipped"
        assert answers(old, old) == {200}
        shutil.copytree(tmp_path / "kept", old, dirs_exist_ok=True)
        give("ca.pem", both)
        give("member.pem", new / "{name}/member.pem")
        give("ca.pem", new / "ca.pem")
        assert (answers(new, new), answers(new, old), answers(old, new)) == ({200}, {None}, {None})

        # Only new links show that the nodes' and the routers' ends of those have changed too.
        shutil.copytree(new, old, dirs_exist_ok=True)
        assert [process["pid"] for process in secure.processes()] == [process["pid"] for process in processes]
        secure.run("restart", "g0-a", "g0-b", "g0-c")
        with secure.router(1, tlsCAFile=str(new / "ca.pem"), username="admin", password=PASSWORD) as later:
            assert later.test.things.count_documents({}) == 4
        member = client.admin.command("clusterStatus")["groups"][0]["members"][0]
        end = subprocess.check_output(["openssl", "x509", "-enddate", "-noout", "-in", old / "g0-a/member.pem"], text=True)
        assert member["certificate_expiry_unix_s"] == ssl.cert_time_to_seconds(end.strip().partition("=")[2]) > time.time()
        audited = map(json.loads, Path(secure.directory, "audit/router-0/cluster.log").read_text().splitlines())
        assert [it["user"] for it in audited if it["event"] == "rotateCertificates"] == ["admin@admin"] * 8


def test_a_change_of_lifetime_reaches_transactions_that_are_open(cluster):
    with cluster.router(0) as client, client.start_session() as session:
        client.lifetimes.things.insert_one({})
        session.start_transaction()
        client.lifetimes.things.insert_one({}, session=session)
        try:
            control(cluster.uri, "settings", "transaction_lifetime_s=40")
            assert [it for it in client.admin.aggregate([{"$currentOp": {"idleSessions": True}}]) if it.get("type") == "idleSession"]
        finally:
            control(cluster.uri, "settings", "--reset=transaction_lifetime_s")
