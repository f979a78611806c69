"""`waybill cluster init`, by the commands of docs/operate/deploying.md, on real processes. Each machine is a loopback address."""

import contextlib
import json
import os
import random
import re
import shutil
import stat
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import machines
import pytest
import yaml
from harness import ROOT, WAYBILL, eventually, fails, free_ports
from machines import PASSWORD, Unit
from pymongo import MongoClient

pytestmark = pytest.mark.waybill_only

MANUAL = (ROOT / "docs/operate/deploying.md").read_text()
FORM, RESTART = re.findall(r"^```sh\n(.*?)^```", MANUAL, re.M | re.S)
*_, INSTALL = re.findall(r"^for .*^done\n", FORM, re.M | re.S)
NOT_NEW = "It was not founded again"


class Site:
    """An operator's working directory, and the machines that it is for."""

    def __init__(self, root: Path, port: int) -> None:
        self.root, self.port, self.desk = root, port, root / "desk"
        # These addresses are this test's own, and so then are their other ports.
        self.subnet = f"127.{100 + port % 100}.{port // 100 % 250}"
        self.desk.mkdir()

    def list_machines(self, a: str = "11", b: str = "21", c: str = "31", more: str = "") -> None:
        zones = "".join(f'{zone} = ["{self.subnet}.{hosts}"]\n' for zone, hosts in zip("abc", (a, b, c), strict=True))
        (self.desk / "larkspur.toml").write_text(
            f'cluster = "larkspur"\nrouters = ["{self.subnet}.1"]\nrouter_port = {self.port}\nnode_port = {self.port}\n'
            f'data_dir = "{self.root}/{{machine}}/data"\nconfig_dir = "{self.root}/{{machine}}/etc"\n{more}\n'
            f"[zones]\n{zones}[settings]\ncache_mib = 16\ndrain_s = 0\n"
        )

    def start(self, script: str, **variables: str) -> subprocess.Popen:
        variables |= {"WAYBILL": str(WAYBILL), "MACHINES": str(self.root), "PYTHON": sys.executable, "SYSTEMCTL": machines.__file__}
        variables = {**os.environ, "WAYBILL_ADMIN_PASSWORD": PASSWORD, "WAYBILL_PASSWORD": PASSWORD, **variables}
        command = ["bash", "-ec", machines.STAND_INS + script]
        return subprocess.Popen(command, cwd=self.desk, env=variables, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def run(self, script: str, **variables: str) -> str:
        printed, said = (process := self.start(script, **variables)).communicate()
        assert process.returncode == 0, said
        return printed.strip()

    def start_init(self, flags: str = "", **variables: str) -> subprocess.Popen:
        return self.start(f'exec "$WAYBILL" cluster init --topology larkspur.toml {flags}', **variables)

    def refusal(self, flags: str = "", **variables: str) -> str:
        _, said = (process := self.start_init(flags, **variables)).communicate()
        assert process.returncode == 1, said
        return said.rpartition("error: ")[2]

    def write_and_install(self) -> None:
        self.run(f"waybill cluster init --topology larkspur.toml --write-only\n{INSTALL}")

    def move_to_a_fresh_copy(self) -> None:
        fresh = Path(tempfile.mkdtemp(dir=self.root))
        shutil.copy(self.desk / "larkspur.toml", fresh)
        self.desk = fresh

    def units(self, pattern: str = "*") -> list[Unit]:
        return machines.units_under(self.root, pattern)

    def files(self) -> dict[Path, tuple[int, int]]:
        files = (self.desk / "larkspur").rglob("*")
        return {it: (it.stat().st_ino, it.stat().st_mtime_ns) for it in files if it.is_file() and it.stem != "plan"}

    @contextlib.contextmanager
    def disks_lost(self, pattern: str, and_marks: bool = True):
        units = self.units(pattern)
        for unit in units:
            unit.lose_disk(and_marks)
        for unit in units:
            unit.start(WAYBILL)
        yield
        assert not any(unit.is_ready() for unit in units)
        for unit in units:
            unit.regain_disk()
        for unit in units:
            unit.start(WAYBILL)


@pytest.fixture
def site(tmp_path):
    with free_ports() as port, tempfile.TemporaryDirectory(dir="/dev/shm") as marks:
        (tmp_path / "marks").symlink_to(marks)
        site = Site(tmp_path, port)
        site.list_machines()
        try:
            yield site
        finally:
            for unit in site.units():
                unit.stop()


def connect(uri: str) -> MongoClient:
    return MongoClient(uri, password=PASSWORD)


def store_parcels(uri: str) -> None:
    with connect(uri) as client:
        client.freight.parcels.insert_many({"_id": number} for number in range(50))


def assert_serves(uri: str, groups: list[str]) -> None:
    with connect(uri) as client:
        assert [group["_id"] for group in client.admin.command("listShards")["shards"]] == groups
        assert client.freight.parcels.count_documents({}) == 50


def test_the_manual_forms_grows_restarts_and_repairs_a_cluster(site):
    uri = site.run(FORM)
    store_parcels(uri)
    with MongoClient(uri.replace("admin@", "")) as stranger, fails(13):
        stranger.freight.parcels.find_one()
    assert "tls=true" in uri and all(unit.is_ready() for unit in site.units())
    paths = [site.desk / "larkspur", *(site.desk / "larkspur").rglob("*")]
    assert {path.name for path in paths if stat.S_IMODE(path.stat().st_mode) & 0o077} == {"ca.pem"}
    assert not list(site.root.glob("*/etc/ca.key"))

    files = site.files()
    assert site.run(FORM, WAYBILL_ADMIN_PASSWORD="") == uri
    assert site.files() == files

    pids = [unit.pid() for unit in site.units()]
    site.run(RESTART, WAYBILL_URI=uri)
    assert all(unit.pid() not in [None, *pids] for unit in site.units())

    site.list_machines("[10-11]", "[21-22]", "[31-32]")
    site.run(FORM)
    assert files.items() < site.files().items()
    assert_serves(uri, ["g0", "g1"])

    site.list_machines("10", "[21-22]", "[31-32]")
    assert f"{site.subnet}.11 holds a member of catalog, and is no longer listed" in site.refusal()
    for unit in site.units():
        if unit.home.name == f"{site.subnet}.11":
            unit.stop()
    site.list_machines("[9-10]", "[21-22]", "[31-32]", f'replaced = {{ "{site.subnet}.11" = "{site.subnet}.9" }}')
    site.run(FORM)
    status = site.run("waybill cluster status", WAYBILL_URI=uri)
    assert status.count(f"{site.subnet}.9:") == 2 and "and all its members" in status
    assert_serves(uri, ["g0", "g1"])

    site.run("waybill cluster remove-group g1", WAYBILL_URI=uri)
    site.list_machines("9", "[21-22]", "[31-32]")
    site.run(FORM)
    assert not list(site.desk.rglob("*g1*")) and not (site.desk / f"larkspur/{site.subnet}.10").exists()
    assert_serves(uri, ["g0"])


def test_lost_disks_are_never_taken_for_new_ones(site):
    site.run("waybill cluster init --topology larkspur.toml --write-only")
    shutil.copytree(site.desk, unused := site.root / "unused")
    store_parcels(site.run(FORM))

    def refusals():
        """From the directory that formed the cluster, and from one that records nothing."""
        desk, said = site.desk, site.refusal()
        site.desk = shutil.copytree(unused, tempfile.mkdtemp(dir=site.root), dirs_exist_ok=True)
        said, site.desk = (said, site.refusal()), desk
        assert all(NOT_NEW in one for one in said), said
        return said

    with site.disks_lost("node@g0"):
        assert all(said.startswith("g0 has empty disks") for said in refusals())
    with site.disks_lost("node@catalog"):
        recorded, unrecorded = refusals()
        assert "this directory records" in recorded and "has been part of a cluster" in unrecorded
    site.run("waybill cluster init --topology larkspur.toml")
    with site.disks_lost("node@*", and_marks=False):
        assert "mark shows" in refusals()[1]
    with site.disks_lost("node@*"):
        assert "remembers its groups" in refusals()[1]
        site.move_to_a_fresh_copy()
        assert "from another authority" in site.refusal("--write-only")
        assert not site.files()

    # Even the fresh copy's own settings and certificates, on every machine, found nothing.
    for unit in site.units():
        unit.stop()
    site.write_and_install()
    with site.disks_lost("node@g0"):
        assert NOT_NEW in site.refusal()
    assert_serves(site.run(FORM), ["g0"])


def test_it_names_what_it_waits_for_and_may_be_killed_at_any_point(site):
    delays = random.Random(1)

    def interrupt(flags: str, seconds_max: float) -> None:
        for _ in range(8):
            with site.start_init(flags) as process:
                time.sleep(delays.uniform(0, seconds_max))
                process.kill()

    site.list_machines(c="39")
    interrupt("--write-only", 0.05)
    site.write_and_install()
    mistyped = [unit for unit in site.units() if unit.home.name.endswith(".39")]
    for unit in mistyped:
        unit.stop()
    assert f"g0 at {site.subnet}.39:{site.port + 2}: no answer on port" in site.refusal("--timeout 1")

    site.list_machines()
    for unit in site.units():
        unit.stop()
    site.write_and_install()
    assert "WAYBILL_ADMIN_PASSWORD" in site.refusal(WAYBILL_ADMIN_PASSWORD="")
    interrupt("", 0.5)
    store_parcels(uri := site.run(FORM))
    assert_serves(uri, ["g0"])

    absent = site.units("node@g0")[0]
    absent.stop()
    _, said = (process := site.start("waybill cluster wait --timeout 0", WAYBILL_URI=uri)).communicate()
    assert process.returncode == 1 and f"g0 at {absent.settings['listen']}: no answer" in said
    absent.start(WAYBILL)
    eventually(absent.is_ready, "the member is back")


def test_the_manuals_topology_is_the_sample(tmp_path):
    [shown] = re.findall(r"^```toml\n(.*?)^```", MANUAL, re.M | re.S)
    assert (sample := ROOT / "deploy/examples/topology.toml").read_text().endswith(shown)
    command = [WAYBILL, "cluster", "init", "--topology", sample, "--out", tmp_path / "out", "--dry-run"]
    groups = json.loads(subprocess.check_output(command))["groups"]
    assert [member["machine"] for member in groups[2]["members"]] == ["db-a2", "db-b2", "db-c2"]
    assert not (tmp_path / "out").exists()


def test_a_pods_mark_is_on_its_machines_tmpfs():
    pod = next(yaml.safe_load_all((ROOT / "deploy/kubernetes/group/group.yaml").read_text()))["spec"]["template"]["spec"]
    [node] = pod["containers"]
    [mark_dir] = [variable["value"] for variable in node["env"] if variable["name"] == "WAYBILL_MARK_DIR"]
    [mount] = [mount for mount in node["volumeMounts"] if mount["mountPath"] == mark_dir]
    assert [volume["hostPath"]["path"] for volume in pod["volumes"] if volume["name"] == mount["name"]] == ["/dev/shm"]
