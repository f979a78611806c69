"""Clusters of formats 2 and 20 are migrated as docs/upgrading.md says. record_old_format.py says what is in them."""

import contextlib
import os
import tarfile
from pathlib import Path
from unittest import mock

import bson
import pytest
from harness import Cluster, fails, status
from record_format_29 import ADMIN, contents
from record_old_format import login
from test_tls import waybill

pytestmark = pytest.mark.waybill_only


@contextlib.contextmanager
def restored(backup):
    with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=ADMIN["password"], WAYBILL_PASSWORD=ADMIN["password"]):
        with Cluster.running(groups=2, settings={"auth": "true"}) as cluster, cluster.router(0, **ADMIN) as admin:
            cluster.uri = cluster.uri.replace("//", "//admin@")
            run("restore", "--uri", cluster.uri, "--from", backup)
            yield cluster, admin


def run(*words, code=0):
    done = waybill(*words)
    assert done.returncode == code, done.stderr
    return done.stderr


def unpack(version, directory):
    with tarfile.open(Path(__file__).parent / f"format_{version}.tar.xz") as archive:
        archive.extractall(directory, filter="data")
    return bson.decode((directory / "expected.bson").read_bytes())


def test_a_backup_of_format_2_restores_whole(tmp_path):
    expected = unpack(2, tmp_path)
    with restored(tmp_path / "backup") as (_, admin):
        assert contents(admin.freight) == expected["collections"]
        assert admin.freight.command("collStats", "shipments")["sharded"]


def question(outcome):
    return outcome["id"] | ({"user": {"user": outcome["user"], "db": "freight"}} if outcome["user"] else {"asStored": True})


def check_statuses(cluster, admin, expected):
    with cluster.router(1, **login("clerk")) as clerk:
        for outcome in expected["outcomes"]:
            assert status(clerk if outcome["user"] == "clerk" else admin, question(outcome)) == outcome["status"], outcome
        with fails(900021, mentioning="unknown"):
            status(clerk, question(expected["after_the_backup"]))


def test_format_20_keeps_its_statuses_and_passes_them_on(tmp_path):
    expected = unpack(20, tmp_path)
    nodes = sorted(tmp_path.glob("*-[ab]"))
    before = {path: path.read_bytes() for node in nodes for path in node.rglob("*") if path.is_file()}
    files = [tmp_path / f"{node.name}.statuses" for node in nodes]
    for node, file in zip(nodes, files, strict=True):
        run("old-statuses", "read", node, "--out", file)
    assert before == {path: path.read_bytes() for node in nodes for path in node.rglob("*") if path.is_file()}
    assert "format 20" in run("old-statuses", "read", tmp_path, "--out", tmp_path / "nothing", code=1)

    with restored(tmp_path / "backup") as (cluster, admin):
        assert contents(admin.freight) == expected["collections"]
        load = ["old-statuses", "load", "--uri", cluster.uri, "--backup", tmp_path / "backup", "--dropped-user", "freight/leaver"]
        assert "no file is from g2" in run(*load, *files, code=1)
        load += ["--removed-group", "g2"]
        assert "no file is from g1" in run(*load, *files[:4], code=1)
        assert "no file is from the catalog" in run(*load, *files[2:], code=1)
        assert "g1 needs a second member" in run(*load, *files[:5], files[4], code=1)
        with fails(900021, mentioning="has no outcomes"), cluster.router(0, **login("clerk")) as clerk:
            status(clerk, question(expected["outcomes"][-1]))

        assert "used after the backup" in run(*load, *files)
        check_statuses(cluster, admin, expected)
        run("backup", "--uri", cluster.uri, "--out", tmp_path / "later")
    with restored(tmp_path / "later") as (cluster, admin):
        check_statuses(cluster, admin, expected | {"outcomes": expected["outcomes"][::9]})
