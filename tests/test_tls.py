"""TLS for drivers and HTTP, mutual TLS between processes, and the refusal to listen widely without them."""

import contextlib
import json
import os
import socket
import ssl
import struct
import subprocess
import time
import urllib.error
import urllib.request
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
import raw
from harness import WAYBILL, Cluster, eventually, free_ports, shard
from pymongo import MongoClient
from pymongo.errors import ServerSelectionTimeoutError

from drills.launcher import paused

PASSWORD = "admin-s3cret"
NODE_PORT = 7400


@pytest.fixture(scope="module")
def cluster():
    with contextlib.ExitStack() as stack:
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD):
            running = stack.enter_context(Cluster.running(groups=2, settings={"auth": "true", "tls": "true"}))
        running.uri = json.loads(running.run("status", "--json"))["uri"]
        running.secrets = running.directory / "secrets"
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with MongoClient(cluster.uri, username="admin", password=PASSWORD) as admin:
        yield admin


@pytest.fixture(scope="module")
def foreign(tmp_path_factory):
    """Another cluster's secrets."""
    directory = tmp_path_factory.mktemp("foreign")
    waybill("certificates", "--dir", directory, "localhost,127.0.0.1").check_returncode()
    return directory


def waybill(*words, **environment):
    command, environment = [WAYBILL, *map(str, words)], {**os.environ, **environment}
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120, check=False)


def context(cluster, identity=None):
    made = ssl.create_default_context(cafile=cluster.secrets / "ca.pem")
    made.verify_flags |= ssl.VERIFY_X509_STRICT
    if identity:
        made.load_cert_chain(identity)
    return made


def fetch(url, tls, **request):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    try:
        return opener.open(urllib.request.Request(url, **request), timeout=30).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


def test_large_messages_and_transactions_cross_tls_and_outlive_a_primary(cluster, client, db):
    things, blob = shard(db.things), os.urandom(5 << 20)
    things.insert_many({"_id": key, "blob": blob} for key in range(8))
    with cluster.killed(cluster.primary("g0")), client.start_session() as session:
        session.with_transaction(lambda _: things.update_many({}, {"$set": {"seen": True}}, session=session))
    assert [zlib.crc32(thing["blob"]) for thing in things.find({"seen": True})] == [zlib.crc32(blob)] * 8


def test_a_driver_needs_tls_and_the_right_authority(cluster, foreign):
    for options in ({}, {"tlsCAFile": str(foreign / "ca.pem")}):
        with cluster.router(0, serverSelectionTimeoutMS=700, **options) as other:
            with pytest.raises(ServerSelectionTimeoutError):
                other.admin.command("ping")


def test_only_a_member_is_answered_on_a_nodes_port(cluster, foreign):
    node = cluster.process("g1-a")
    # A frame with a wrong checksum. Whoever is heard at all gets a complaint about that in the log.
    garbage = struct.pack("<II", 4, 0) + bytes(8)

    def call(identity, complaint):
        with contextlib.suppress(OSError), socket.create_connection((node["ip"], NODE_PORT), timeout=30) as plain:
            tls = context(cluster, identity) if identity != "plain" else None
            with tls.wrap_socket(plain, server_hostname=node["ip"]) if tls else plain as link:
                link.sendall(garbage)
                # At most an alert of TLS's own.
                assert len(link.recv(4096)) <= (0 if tls else 7)
        eventually(lambda: complaint in Path(node["log_file"]).read_text(), f"the node says {complaint!r}")

    call("plain", "corrupt message")
    call(None, "peer sent no certificates")
    call(foreign / "localhost/member.pem", "invalid peer certificate")
    call(cluster.secrets / "monitor.pem", "its certificate is not a member's")
    assert "checksum" not in Path(node["log_file"]).read_text()
    call(cluster.secrets / "router-0/member.pem", "checksum")


@pytest.mark.parametrize("has_foreign_secrets", [False, True])
def test_a_router_that_is_a_stranger_reads_nothing(cluster, db, foreign, has_foreign_secrets, tmp_path):
    db.things.insert_one({})
    catalog = [f"{process['ip']}:{NODE_PORT}" for process in cluster.processes() if process.get("group") == "catalog"]
    with free_ports() as port, open(tmp_path / "log", "w") as log:
        command = [WAYBILL, "router", "--cluster", cluster.name, "--catalog", ",".join(catalog)]
        command += ["--listen", f"127.0.0.1:{port}", "--http", f"127.0.0.1:{port + 1}"]
        command += [f"--set=secrets_dir={foreign / 'localhost'}"] * has_foreign_secrets
        with subprocess.Popen(command, stderr=log) as stranger:
            try:
                eventually(lambda: "cannot reach" in (tmp_path / "log").read_text(), "it is refused")
                with raw.Connection(port) as thief:
                    reply = thief.command(db.name, {"find": "things", "maxTimeMS": 500})
                # The time runs out, unless the router has already found that it is cut off.
                assert reply["codeName"] in ("MaxTimeMSExpired", "HostUnreachable") and "cursor" not in reply
            finally:
                stranger.terminate()


def test_http_needs_a_certificate_to_read_and_the_operators_password_to_act(cluster, foreign):
    monitor, anyone = context(cluster, cluster.secrets / "monitor.pem"), context(cluster)
    for url in (cluster.process(name)["http"] for name in ("g0-a", "router-0")):
        for page in (f"{url}/metrics", f"{url}/status"):
            assert (fetch(page, monitor), fetch(page, anyone)) == (200, 403)
            assert fetch(page, context(cluster, foreign / "monitor.pem")) is None
        assert fetch(f"{url}/health", anyone) == 200
        with socket.create_connection(url.removeprefix("https://").split(":"), timeout=30) as plain:
            plain.sendall(b"GET /status HTTP/1.1\r\n\r\n")
            assert b"HTTP" not in plain.recv(4096)

    headers = {"Waybill-Cluster": cluster.name, "Waybill-Accept-Data-Loss": "true"}
    vouch = cluster.process("g0-a")["http"] + "/vouch"
    assert fetch(vouch, monitor, method="POST", headers=headers) == 403
    assert "not waiting" in waybill("cluster", "vouch", "--dir", cluster.directory, "g0-a", "--accept-data-loss").stderr


def test_a_stranger_is_not_told_why_a_node_is_not_ready(cluster):
    def reason(tls):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        with pytest.raises(urllib.error.HTTPError, match="503") as refusal:
            opener.open(cluster.process("g1-c")["http"] + "/ready", timeout=30)
        return refusal.value.read().decode()

    with cluster.killed("g1-a"), cluster.killed("g1-b"):
        cluster.restart("g1-c")
        eventually(lambda: cluster.process("g1-c")["state"] == "recovering", "it has started")
        eventually(lambda: "waiting for" in reason(context(cluster, cluster.secrets / "monitor.pem")), "a monitor is told")
        assert "waiting for" not in reason(context(cluster))
    eventually(lambda: all(cluster.process(f"g1-{it}")["state"] in ("primary", "backup") for it in "abc"), "the group is back")


def test_routers_learn_from_each_other_that_the_nodes_are_away_and_let_requests_wait(cluster, client):
    with ThreadPoolExecutor(1) as pool:
        client.freight.waiting.insert_one({})
        # Routers read each other's addresses once a second.
        time.sleep(2)
        with paused([node["pid"] for node in cluster.processes(kind="node")]):
            update = pool.submit(client.freight.waiting.update_many, {}, {"$inc": {"n": 1}})
            time.sleep(5)
        assert update.result(60).modified_count == 1


def test_the_status_command_speaks_tls(cluster):
    uri = cluster.uri.replace("//", "//admin@")
    assert "primary" in waybill("cluster", "status", "--uri", uri, WAYBILL_PASSWORD=PASSWORD).stdout


def test_the_main_job_stays_right_while_primaries_and_a_router_die(cluster, client):
    command = [WAYBILL, "bench", "--uri", cluster.uri.replace("//", "//admin@"), "--json", "--quiet"]
    command += ["--seconds", "10", "--docs", "2000", "--rate", "300"]

    def committed():
        return client.admin.command("serverStatus")["transactions"]["totalCommitted"]

    with subprocess.Popen(command, env={**os.environ, "WAYBILL_PASSWORD": PASSWORD}, stdout=subprocess.PIPE) as load:
        eventually(lambda: committed() > 20, "moves are running")
        # The router comes back knowing no user and no key, perhaps while the catalog still has no primary.
        with cluster.killed(cluster.primary("g1")), cluster.killed(cluster.primary("catalog")):
            with cluster.killed("router-1"):
                pass
        report = json.loads(load.communicate(timeout=120)[0])
    assert (load.returncode, report["wrong_answers"]) == (0, 0), report


def test_keys_are_private(foreign):
    for path in foreign.rglob("*"):
        assert (path.stat().st_mode & 0o077 == 0) == (path.name != "ca.pem"), path
    assert not (foreign / "localhost/ca.key").exists()


def test_a_process_listens_beyond_loopback_only_if_guarded_or_told_to(foreign, tmp_path):
    # An address that is reserved for documentation, and so not this machine's: getting as far as binding is consent.
    wide, members = "192.0.2.1:7400", "a:1,b:1,c:1"
    node = ["node", "--cluster=c", "--group=g0", "--member=1", "--members", members, "--data-dir", tmp_path]
    router = ["router", "--cluster=c", "--catalog", members]
    tls = ["--set=tls=true", f"--set=secrets_dir={foreign / 'localhost'}"]
    for words in ([*node, "--listen", wide], [*node, "--http", wide], [*router, "--listen", wide, *tls]):
        refused = waybill(*words)
        assert refused.returncode == 1 and "--insecure-listen-anywhere" in refused.stderr, refused.stderr
    for words in ([*node, *tls], [*router, *tls, "--set=auth=true"], [*router, "--insecure-listen-anywhere"]):
        assert "cannot listen on" in waybill(*words, "--listen", wide).stderr


def test_a_missing_file_never_costs_the_authority_or_the_password(tmp_path):
    waybill("certificates", "--dir", tmp_path, "db1").check_returncode()
    key = (tmp_path / "ca.key").read_bytes()
    (tmp_path / "ca.pem").unlink()
    waybill("certificates", "--dir", tmp_path, "db2").check_returncode()
    assert (tmp_path / "ca.key").read_bytes() == key
    for judge, judged in ("db1", "db2"), ("db2", "db1"):
        subprocess.run(["openssl", "verify", "-CAfile", tmp_path / judge / "ca.pem", tmp_path / judged / "member.pem"], check=True)

    (tmp_path / "operator.password").unlink()
    refused = waybill("certificates", "--dir", tmp_path, "db1")
    assert refused.returncode == 1 and "copy that back" in refused.stderr


def test_a_flag_overrides_only_its_own_key_of_the_environment(tmp_path):
    router = ["router", "--cluster=freight", "--catalog=127.0.0.1:1,127.0.0.1:2,127.0.0.1:3", f"--set=audit_dir={os.devnull}/x"]
    missing = f"secrets_dir={tmp_path}/inherited"
    assert "inherited" in waybill(*router, WAYBILL_SET=missing).stderr
    assert "given" in waybill(*router, f"--set=secrets_dir={tmp_path}/given", WAYBILL_SET=missing).stderr


def test_a_cluster_takes_the_settings_of_the_environment(tmp_path):
    with free_ports() as port:
        up = ["cluster", "up", "--dir", tmp_path, "--port", port, "--groups=1", "--detach", "--set=cache_mib=64"]
        started = waybill(*up, WAYBILL_SET="auth=true", WAYBILL_ADMIN_PASSWORD="")
        waybill("cluster", "down", "--dir", tmp_path)
    assert "with auth=true, put admin's password" in started.stderr
