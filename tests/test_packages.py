"""Both packages are made from the binary under test, and a cluster runs from each by its own units and sample files."""

import contextlib
import json
import os
import re
import shutil
import ssl
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import pytest
from harness import ROOT, WAYBILL, eventually, free_ports
from pymongo import MongoClient

pytestmark = [pytest.mark.waybill_only, pytest.mark.skipif(not shutil.which("dpkg"), reason="needs Debian's tools")]

PASSWORD = "the first password"


def run(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.fixture(scope="module")
def dist():
    with tempfile.TemporaryDirectory(prefix="waybill-dist-") as directory:
        run(ROOT / "scripts/dist", WAYBILL, directory)
        yield Path(directory)


@pytest.fixture(scope="module", params=["tarball", "deb"])
def installed(request, dist):
    """A directory that stands for `/`, and the package's prefix in it."""
    root = dist / request.param
    if request.param == "deb":
        run("dpkg-deb", "--extract", *dist.glob("*.deb"), root)
        return root, root / "usr"
    (root / "usr/local").mkdir(parents=True)
    run("tar", "-xf", *dist.glob("*.tar.gz"), "-C", root / "usr/local", "--strip-components=1")
    return root, root / "usr/local"


class Services:
    """Runs units' own command lines. The environment overrides the sample files' addresses and paths, and nothing else."""

    def __init__(self, root, prefix, stack):
        self.root, self.prefix, self.stack = root, prefix, stack
        self.marks = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.secrets = root / "secrets/127.0.0.1"
        run(prefix / "bin/waybill", "certificates", "--dir", root / "secrets", "127.0.0.1")
        (root / "etc/waybill").mkdir(parents=True, exist_ok=True)
        self.ports = []

    def start_group(self, group):
        shutil.copy(self.prefix / "share/waybill/node.toml", self.root / f"etc/waybill/{group}.toml")
        ports = [self.stack.enter_context(free_ports()) for _ in range(3)]
        members = ",".join(f"127.0.0.1:{port}" for port in ports)
        for member, port in enumerate(ports, 1):
            keys = {"group": group, "member": member, "members": members, "data_dir": self.root / f"{group}-{member}"}
            self.start([*self.command("waybill-node@", group), "--new-group"], port, mark_dir=self.marks, **keys)
        return members

    def start_router(self, catalog):
        shutil.copy(self.prefix / "share/waybill/router.toml", self.root / "etc/waybill")
        port = self.stack.enter_context(free_ports())
        self.start(self.command("waybill-router"), port, catalog=catalog, admin_password=PASSWORD)
        return f"mongodb://admin@127.0.0.1:{port}/?tls=true&tlsCAFile={self.secrets}/ca.pem"

    def command(self, unit, instance=""):
        text = (self.prefix / f"lib/systemd/system/{unit}.service").read_text()
        words = re.search(r"^ExecStart=(.*)", text, re.M)[1].replace("%i", instance).split()
        return [f"{self.root}{word}" if word.startswith("/") else word for word in words]

    def start(self, command, port, **keys):
        keys |= {"listen": f"127.0.0.1:{port}", "http": f"127.0.0.1:{port + 1}", "set": f"cache_mib=64,secrets_dir={self.secrets}"}
        process = subprocess.Popen(command, cwd=self.root, env={f"WAYBILL_{key.upper()}": str(value) for key, value in keys.items()})
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        self.ports.append(port)

    def are_ready(self):
        context = ssl.create_default_context(cafile=self.secrets / "ca.pem")
        try:
            for port in self.ports:
                urllib.request.urlopen(f"https://127.0.0.1:{port + 1}/ready", context=context, timeout=10).close()
        except OSError:
            return False
        return True


def test_a_cluster_runs_the_main_job(installed):
    root, prefix = installed
    with contextlib.ExitStack() as stack:
        services = Services(root, prefix, stack)
        group = services.start_group("g0")
        uri = services.start_router(services.start_group("catalog"))
        eventually(services.are_ready, "every process is ready")
        with MongoClient(uri, password=PASSWORD) as client:
            client.admin.command("addShard", f"g0/{group}")
        job = ["bench", "--uri", uri, "--docs", "300", "--rate", "100", "--seconds", "1", "--json"]
        report = json.loads(run(prefix / "bin/waybill", *job, cwd=root, env={**os.environ, "WAYBILL_PASSWORD": PASSWORD}))
    assert (report["failures"], report["wrong_answers"]) == (0, 0)
    assert report["writes"] > 0 and report["audit"]["documents"] > 300


def test_the_version_names_the_commit_and_the_format(dist, installed):
    _, prefix = installed
    printed = run(prefix / "bin/waybill", "--version")
    version, format_version = re.fullmatch(r"waybill (\S+) \(commit (?:[0-9a-f]{7,}|unknown), format (\d+)\)\n", printed).groups()
    assert f"FORMAT_VERSION: u32 = {format_version};" in (ROOT / "crates/protocol/src/codec.rs").read_text()
    assert run("dpkg-deb", "--field", *dist.glob("*.deb"), "Version").strip() == version


def test_the_bundled_libraries_are_credited(installed):
    _, prefix = installed
    notices = (prefix / "share/doc/waybill/THIRD-PARTY-NOTICES").read_text()
    for holder in ["Philip Hazel", "The LevelDB Authors", "Yann Collet", "Daan Leijen", "International Business Machines"]:
        assert holder in notices


def test_no_package_needs_the_systems_pcre2(dist):
    depends = run("dpkg-deb", "--field", *dist.glob("*.deb"), "Depends")
    assert "libc6" in depends and "pcre" not in depends
