"""Old and failing disks under real processes."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import pymongo
import pytest
from bson import Int64, json_util
from harness import Cluster, eventually, ids, locate, shard
from pymongo.errors import PyMongoError
from raw import Connection, message, new_session
from tools import waybill

pytestmark = pytest.mark.waybill_only


@pytest.fixture
def own():
    with Cluster.running(groups=1) as running:
        yield running


@pytest.fixture
def pallets(own):
    with own.router(0) as client:
        client.db.pallets.insert_one({"_id": 0})
        yield client.db.pallets


def roles(cluster):
    """The primary, then the backups."""
    primary = cluster.primary("g0")
    members = cluster.processes(group="g0")
    return sorted(members, key=lambda member: member["name"] != primary)


def kill(cluster, member):
    cluster.kill(member["name"])
    await_exit(cluster, member)


def await_exit(cluster, member):
    eventually(lambda: cluster.process(member["name"])["pid"] is None, f"{member['name']} is gone")


def start(cluster, member):
    cluster.run("start", member["name"])
    eventually(lambda: cluster.process(member["name"])["state"] in ("primary", "backup"), "it has caught up")


def await_waiting_for(cluster, member, words):
    eventually(lambda: words in (cluster.process(member["name"])["waiting_for"] or ""), f"it says {words!r}")


def put_an_old_disk_beside_a_laggard(cluster, pallets, copy, mark, write_and_kill=None):
    """Leaves pallet 1, or other writes, acknowledged and held only by the member that is returned first, which is down."""
    holder, old, laggard = roles(cluster)
    kill(cluster, old)
    shutil.copytree(old["data_dir"], copy)
    old_mark = Path(old["mark_file"]).read_bytes()
    start(cluster, old)
    kill(cluster, laggard)
    if write_and_kill:
        write_and_kill(holder)
        await_exit(cluster, holder)
    else:
        pallets.insert_one({"_id": 1})
        kill(cluster, holder)
    kill(cluster, old)
    shutil.rmtree(old["data_dir"])
    shutil.copytree(copy, old["data_dir"])
    if mark == "gone":
        os.remove(old["mark_file"])
    elif mark == "restored":
        Path(old["mark_file"]).write_bytes(old_mark)
    cluster.run("start", old["name"])
    cluster.run("start", laggard["name"])
    return holder, old


@pytest.mark.parametrize(
    ("mark", "why"), [("kept", "older than its last sync"), ("gone", "no mark"), ("restored", "no mark")]
)
def test_an_old_disk_and_a_laggard_wait_for_the_member_that_has_the_write(own, pallets, tmp_path, mark, why):
    holder, old = put_an_old_disk_beside_a_laggard(own, pallets, tmp_path / "copy", mark)
    await_waiting_for(own, old, why)
    with pytest.raises(PyMongoError) as unanswered, pymongo.timeout(5):
        pallets.find_one(1)
    assert unanswered.value.timeout
    assert "an answer from member" in own.process(old["name"])["waiting_for"]
    start(own, holder)
    assert ids(pallets.find()) == [0, 1]


def test_nor_is_an_old_disk_heeded_if_its_mark_comes_back_with_its_whole_directory(own, pallets, tmp_path):
    holder, old, laggard = roles(own)
    words = Path(f"/proc/{old['pid']}/cmdline").read_text().split("\0")[:-1]
    command, log = [word for word in words if word != "--new-group"], tmp_path / "log"

    @contextlib.contextmanager
    def running():
        with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as node:
            try:
                yield
            finally:
                node.kill()

    def has_caught_up():
        with contextlib.suppress(OSError):
            return json_util.loads(fetch(old, "/status"))["state"] != "recovering"

    kill(own, old)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        marks, aside = Path(memory, "marks"), Path(memory, "aside")
        command[command.index("--mark-dir") + 1] = marks
        with running():
            eventually(has_caught_up, "it has a mark there")
        shutil.copytree(old["data_dir"], tmp_path / "copy")
        marks.rename(aside)
        with running():
            eventually(has_caught_up, "it has another")
            kill(own, laggard)
            pallets.insert_one({"_id": 1})
            kill(own, holder)
        for now, then in [(old["data_dir"], tmp_path / "copy"), (marks, aside)]:
            shutil.rmtree(now)
            shutil.move(then, now)
        own.run("start", laggard["name"])
        with running():
            eventually(lambda: "another disk has claimed" in log.read_text(), "the laggard has turned it away")
            start(own, holder)
            assert ids(pallets.find()) == [0, 1]
    start(own, old)


def test_vouching_for_an_old_disk_gives_up_the_write_as_it_warns(own, pallets, tmp_path):
    holder, old = put_an_old_disk_beside_a_laggard(own, pallets, tmp_path / "copy", mark="kept")
    await_waiting_for(own, old, "vouch")
    own.run("vouch", old["name"], "--accept-data-loss")
    own.primary("g0")
    assert ids(pallets.find()) == [0]
    shutil.rmtree(holder["data_dir"])
    start(own, holder)


@pytest.mark.parametrize("removed", ["", "log"], ids=["emptied", "without its log"])
def test_a_member_of_a_group_that_exists_is_refused_as_a_new_one(removed):
    with Cluster.running(groups=1, settings={"log_retention_mib": 1}) as own, own.router(0) as client:
        *_, member = roles(own)
        command = Path(f"/proc/{member['pid']}/cmdline").read_text().split("\0")[:-1]
        assert "--new-group" in command
        for key in range(8):
            client.db.pallets.insert_one({"_id": key, "manifest": os.urandom(1 << 20)})
        data = Path(member["data_dir"])
        eventually(lambda: not (data / "log/00000001.log").exists(), "its store has been flushed")
        kill(own, member)
        shutil.rmtree(data / removed)
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        finally:
            start(own, member)
        assert done.returncode != 0 and "start this member without --new-group" in done.stdout + done.stderr


def hold_commits(cluster, mode):
    """While they are held, every group stays prepared."""
    for port in cluster.ports:
        with Connection(port) as router:
            for point in ("holdAfterVotes", "holdBeforeSettle"):
                assert router.command("admin", {"configureFailPoint": point, "mode": mode})["ok"]


def fetch(member, path):
    with urllib.request.urlopen(member["http"] + path, timeout=30) as response:
        return response.read().decode()


def given_up(member, *flags):
    lines = waybill("given-up", member["data_dir"], *flags).splitlines()
    return [json_util.loads(line) for line in lines if line.startswith("{")]


def test_whoever_replaces_the_holder_of_a_given_up_write_is_told_to_read_its_disk_first(own, pallets, tmp_path):
    holder, old = put_an_old_disk_beside_a_laggard(own, pallets, tmp_path / "copy", mark="kept")
    await_waiting_for(own, old, "vouch")
    own.run("vouch", old["name"], "--accept-data-loss")
    own.primary("g0")
    said = waybill("cluster", "replace", "--dir", own.directory, holder["name"])
    assert ids(pallets.find()) == [0] and {"_id": 1} in (write["document"] for write in given_up(holder, "--all"))
    assert "waybill given-up --all" in said


@pytest.mark.parametrize("ballast_mib", [0, 12], ids=["in the log", "in the store"])
def test_writes_given_up_by_vouching_can_be_read_as_documents(tmp_path, ballast_mib):
    with Cluster.running(groups=2, settings={"log_retention_mib": 4}) as own, own.router(0) as client:
        pallets = shard(client.db.pallets)
        homes = locate(pallets, ({"_id": key} for key in range(100)))
        kept, changed, deleted, added, prepared, *_ = (key for key, group in enumerate(homes) if group == "g0")
        elsewhere, manifest, session = homes.index("g1"), "x" * 1000, new_session()
        pallets.insert_many({"_id": key, "n": 0, "manifest": manifest} for key in [kept, changed, deleted, prepared])
        pallets.insert_one({"_id": elsewhere})

        def write_and_kill(holder):
            for _ in range(2):
                pallets.update_one({"_id": changed}, {"$inc": {"n": 1}})
            pallets.delete_one({"_id": deleted})
            pallets.insert_one({"_id": added})
            # The store is flushed once the log has outgrown its retention.
            for _ in range(ballast_mib):
                pallets.update_one({"_id": added}, {"$set": {"ballast": os.urandom(1 << 20)}})
            store = Path(holder["data_dir"]) / "store/live"
            eventually(lambda: not ballast_mib or list(store.glob("*.blob")), "the store is flushed")
            fields = {"lsid": session, "txnNumber": Int64(1), "autocommit": False}
            updates = [{"q": {"_id": key}, "u": {"$set": {"n": 7}}} for key in (prepared, elsewhere)]
            with Connection(own.ports[0]) as owner:
                owner.command("db", {"update": "pallets", "updates": updates, "startTransaction": True, **fields})
                hold_commits(own, "alwaysOn")
                try:
                    owner.send(message({"commitTransaction": 1, **fields, "$db": "admin"}))
                    eventually(lambda: client.admin.command("serverStatus")["parked"]["holdAfterVotes"], "g0 has voted")
                    eventually(lambda: json_util.loads(fetch(holder, "/status"))["prepared"], "g0 has prepared")
                    pallets.replace_one({"_id": added}, {"n": Int64(1)})
                    kill(own, holder)
                finally:
                    hold_commits(own, "off")

        holder, old = put_an_old_disk_beside_a_laggard(own, pallets, tmp_path / "copy", "kept", write_and_kill)
        await_waiting_for(own, old, "vouch")
        own.run("vouch", old["name"], "--accept-data-loss")
        own.primary("g0")
        assert pallets.find_one(added) is None
        on_its_disk = given_up(holder, "--all")
        start(own, holder)
        assert all(write in on_its_disk for write in given_up(holder))
        assert kept in (write["document"]["_id"] for write in on_its_disk)

        writes = {write["document"]["_id"]: write for write in given_up(holder)}
        assert {write["ns"] for write in writes.values()} == {"db.pallets"}
        assert writes[changed]["document"] == {"_id": changed, "n": 2, "manifest": manifest}
        assert writes[added]["document"] == {"_id": added, "n": 1}
        assert [writes[key]["op"] for key in (changed, added, deleted)] == ["put", "put", "delete"]
        assert writes[prepared]["document"]["n"] == 7
        assert writes[prepared]["prepared"]["sessionId"] == session["id"]
        assert ballast_mib or kept not in writes
        assert any("WARN" in line and "given-up" in line for line in Path(holder["log_file"]).read_text().splitlines())

        # The alert outlives a restart, and ends when the operator removes what was kept.
        kill(own, holder)
        # Were it replaced now, there would be no alert, and its own store no longer has those writes.
        assert "store/given-up/" in waybill("given-up", holder["data_dir"], "--all").splitlines()[-1]
        start(own, holder)
        assert "waybill_given_up_histories 1" in fetch(holder, "/metrics")
        shutil.rmtree(Path(holder["data_dir"]) / "store/given-up")
        assert "waybill_given_up_histories 0" in fetch(holder, "/metrics")


def test_a_damaged_log_keeps_the_given_up_writes_that_follow_the_damage(own, pallets, tmp_path):
    def write_and_kill(holder):
        for name in ["damaged pallet", "late pallet", "last pallet"]:
            pallets.insert_one({"_id": name})
        kill(own, holder)

    holder, old = put_an_old_disk_beside_a_laggard(own, pallets, tmp_path / "copy", "kept", write_and_kill)
    await_waiting_for(own, old, "vouch")
    own.run("vouch", old["name"], "--accept-data-loss")
    own.primary("g0")
    for segment in Path(holder["data_dir"], "log").iterdir():
        segment.write_bytes(segment.read_bytes().replace(b"damaged pallet", b"Damaged pallet"))
    assert {"_id": "late pallet"} in (write.get("document") for write in given_up(holder, "--all"))
    start(own, holder)
    eventually(lambda: "waybill_given_up_histories 0" not in fetch(holder, "/metrics"), "the alert fires")
    assert {"_id": "late pallet"} in (write.get("document") for write in given_up(holder))


def test_documents_that_only_moved_are_not_given_up_as_deleted(tmp_path):
    with Cluster.running(groups=2) as own, own.router(0) as client:
        pallets = client.db.pallets
        pallets.insert_many({"_id": key} for key in range(10))
        client.admin.command("moveCollection", "db.pallets", toShard="g0")

        def write_and_kill(holder):
            pallets.delete_one({"_id": 0})
            client.admin.command("moveCollection", "db.pallets", toShard="g1")
            eventually(lambda: "orphans_deleted_total 9" in fetch(holder, "/metrics"), "the copies are cleared")
            kill(own, holder)

        holder, old = put_an_old_disk_beside_a_laggard(own, pallets, tmp_path / "copy", "kept", write_and_kill)
        await_waiting_for(own, old, "vouch")
        own.run("vouch", old["name"], "--accept-data-loss")
        own.primary("g0")
        start(own, holder)
        assert [write["document"] for write in given_up(holder) if write["op"] == "delete"] == [{"_id": 0}]


def test_a_failed_sync_stops_the_node_and_loses_nothing(own, pallets):
    primary, *_ = roles(own)
    log = Path(primary["data_dir"]) / "log"
    # The log's next file takes every write and fails every sync.
    trap = log / f"{max(int(file.stem) for file in log.glob('*.log')) + 1:08}.log"
    trap.symlink_to("/dev/null")
    for key in range(1, 20):
        pallets.insert_one({"_id": key, "manifest": os.urandom(1 << 20)})
    await_exit(own, primary)
    last_words = Path(primary["log_file"]).read_text().splitlines()[-1]
    assert "not safe to go on" in last_words and "sync" in last_words
    trap.unlink()
    start(own, primary)
    assert ids(pallets.find(sort=[("_id", 1)])) == list(range(20))


def test_a_transaction_reads_and_a_status_settles_far_below_the_reserve():
    with Cluster.running(groups=1) as cluster, cluster.router(0) as client:
        client.db.pallets.insert_one({"_id": 0})
        cluster.run("restart", f"--set=disk_reserve_mib={2**24}", "g0-a", "g0-b", "g0-c")
        with pytest.raises(PyMongoError, match="nearly full"):
            client.db.pallets.insert_one({"_id": 1})
        status = client.admin.command("transactionStatus", sessionId=new_session(), transactionNumber=Int64(1))
        assert status["status"] == "aborted"
        with client.start_session() as session, session.start_transaction():
            assert client.db.pallets.find_one(session=session) == {"_id": 0}
