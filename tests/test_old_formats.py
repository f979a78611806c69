"""Clusters of formats 2 and 20 are migrated as docs/operate/old-formats.md says. record_old_format.py says what is in them."""

import contextlib
import json
import os
import shutil
import struct
import tarfile
from hashlib import sha256
from pathlib import Path
from unittest import mock

import bson
import pytest
from harness import Cluster, fails, status
from record_format import ADMIN, contents
from record_old_format import login
from test_tls import waybill

pytestmark = pytest.mark.waybill_only


@contextlib.contextmanager
def restored(backup, *options):
    with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=ADMIN["password"], WAYBILL_PASSWORD=ADMIN["password"]):
        with Cluster.running(groups=2, settings={"auth": "true"}) as cluster, cluster.router(0, **ADMIN) as admin:
            cluster.uri = cluster.uri.replace("//", "//admin@")
            run("restore", "--uri", cluster.uri, "--from", backup, *options)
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
        load = ["old-statuses", "load", "--uri", cluster.uri, "--backup", tmp_path / "backup"]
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


def read_all(directory):
    for node in directory.glob("*-[ab]"):
        run("old-statuses", "read", node, "--out", f"{node}.statuses")
    return ["--backup", directory / "backup", *directory.glob("*.statuses")]


def test_a_dropped_users_commit_is_not_called_aborted_if_nobody_is_named(tmp_path):
    commits = {it["user"]: it["id"] for it in unpack(20, tmp_path)["outcomes"] if it["status"] == "committed"}
    with Cluster.running(groups=1) as cluster, cluster.router(0) as client:
        run("restore", "--uri", cluster.uri, "--from", tmp_path / "backup")
        run("old-statuses", "load", "--uri", cluster.uri, *read_all(tmp_path))
        with fails(900021, mentioning="dropped"):
            status(client, commits["leaver"])
        assert status(client, commits["clerk"]) == status(client, commits[None]) == "committed"


def test_a_dropped_user_who_is_made_again_cannot_repeat_a_commit(tmp_path):
    commit = next(it["id"] for it in unpack(20, tmp_path)["outcomes"] if (it["user"], it["status"]) == ("leaver", "committed"))
    with restored(tmp_path / "backup") as (cluster, admin):
        admin.admin.command("createUser", "mover", pwd=ADMIN["password"], roles=["restore"])
        run("old-statuses", "load", "--uri", cluster.uri.replace("admin@", "mover@"), *read_all(tmp_path))
        admin.freight.command("createUser", "leaver", pwd=login("leaver")["password"], roles=["readWrite"])
        with cluster.router(0, **login("leaver")) as leaver, leaver.start_session() as session:
            session.session_id["id"] = commit["sessionId"]["id"]
            insert = {"insert": "again", "documents": [{}], "txnNumber": commit["transactionNumber"]}
            reply = leaver.freight.command(insert, session=session, check=False)
            assert "before a backup was restored" in str(reply)
            assert leaver.admin.command({"transactionStatus": 1, **commit}, session=session)["status"] == "committed"


def test_the_statuses_of_another_backup_stay_unknown(tmp_path):
    unpack(20, tmp_path)
    unpack(2, tmp_path / "other")
    with restored(tmp_path / "other/backup") as (cluster, admin):
        admin.drop_database("freight")
        run("restore", "--uri", cluster.uri, "--from", tmp_path / "backup")
        run("old-statuses", "load", "--uri", cluster.uri, *read_all(tmp_path))
        stranger = {"sessionId": {"id": bson.Binary(bytes(16), 4)}, "transactionNumber": bson.Int64(1), "asStored": True}
        with fails(900021, mentioning="has no outcomes"):
            status(admin, stranger)
        admin.admin.command("forgetUnknownOutcomes")
        assert status(admin, stranger) == "aborted"


def rewrite_manifest(backup, change):
    manifest, sums = backup / "manifest.json", backup / "SHA256SUMS"
    old = manifest.read_bytes()
    manifest.write_text(json.dumps(json.loads(old) | change(json.loads(old))))
    sums.write_text(sums.read_text().replace(sha256(old).hexdigest(), sha256(manifest.read_bytes()).hexdigest()))


def test_the_statuses_of_another_cluster_are_refused(tmp_path):
    unpack(20, tmp_path)
    unpack(2, tmp_path / "other")
    with restored(backup := tmp_path / "other/backup") as (cluster, _):
        rewrite_manifest(backup, lambda _: {"time": [1, 0], "users": []})
        assert "another cluster" in run("old-statuses", "load", "--uri", cluster.uri, "--backup", backup, *read_all(tmp_path)[2:], code=1)


def test_each_kind_of_evidence_tells_another_cluster(tmp_path):
    def other_balances(manifest):
        accounts, *rest = manifest["collections"]
        return {"collections": [accounts | {"files": accounts["files"][:1] * 2}, *rest]}

    def more_accounts(manifest):
        accounts, *rest = manifest["collections"]
        return {"collections": [accounts | {"files": accounts["files"] * 2}, *rest]}

    differences = {
        "a user that it lacks": lambda manifest: {"users": manifest["users"][:1]},
        "the documents of freight.accounts differ": other_balances,
        "4 documents of freight.accounts, and it has 8": more_accounts,
        "no document and no user": lambda _: {"time": [1, 0]},
    }
    expected, files = unpack(20, tmp_path), read_all(tmp_path)[2:]
    with restored(tmp_path / "backup") as (cluster, _):
        for number, (refusal, change) in enumerate(differences.items()):
            rewrite_manifest(other := shutil.copytree(tmp_path / "backup", tmp_path / f"other{number}"), change)
            assert refusal in run("old-statuses", "load", "--uri", cluster.uri, "--backup", other, *files, code=1)
        with fails(900021, mentioning="has no outcomes"), cluster.router(0, **login("clerk")) as clerk:
            status(clerk, question(expected["outcomes"][-1]))


def test_documents_that_linger_under_a_views_name_are_no_evidence(tmp_path):
    def as_view(manifest):
        accounts, *rest = manifest["collections"]
        return {"collections": [accounts | {"options": {"viewOn": "other", "pipeline": []}, "files": [], "indexes": []}, *rest]}

    unpack(20, tmp_path)
    with restored(backup := tmp_path / "backup") as (cluster, _):
        rewrite_manifest(backup, as_view)
        run("old-statuses", "load", "--uri", cluster.uri, "--backup", backup, *read_all(tmp_path)[2:])


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def leave_only_rolled_back_entries(node, member):
    """As after a resync: the log of g0's member runs past its store, in an earlier term. They fail if they are applied."""
    payloads = [bytes([1, 20, 0, member])] + [struct.pack("<BQQ", 0, index, 0) + b"\x7f" * 64 for index in range(1, 1000)]
    heads = [struct.pack("<II", len(payload), crc32c(payload)) for payload in payloads]
    records = b"".join(head + payload for head, payload in zip(heads, payloads, strict=True))
    header = struct.pack("<QQI", 1, 1, len(records))
    shutil.rmtree(node / "log")
    (node / "log").mkdir()
    (node / "log/00000001.log").write_bytes(header + struct.pack("<I", crc32c(b"".join(heads) + header)) + records)


@pytest.mark.parametrize("refusal", ["ends before the backup", "lacks freight.accounts"])
def test_statuses_that_do_not_match_the_restored_documents_are_refused(tmp_path, refusal):
    unpack(20, tmp_path)
    is_partial = "lacks" in refusal
    for member, node in enumerate([] if is_partial else ["g0-a", "g0-b"]):
        leave_only_rolled_back_entries(tmp_path / node, member)
    with restored(tmp_path / "backup", *["--collection=freight.invoices"] * is_partial) as (cluster, _):
        assert refusal in run("old-statuses", "load", "--uri", cluster.uri, *read_all(tmp_path), code=1)
