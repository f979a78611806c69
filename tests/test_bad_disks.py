"""Old and failing disks under real processes."""

import os
import shutil
import signal
from pathlib import Path

import pymongo
import pytest
from harness import Cluster, eventually, ids
from pymongo.errors import PyMongoError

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
    members = [process for process in cluster.processes() if process.get("group") == "g0"]
    return sorted(members, key=lambda member: member["name"] != primary)


def kill(cluster, member):
    os.kill(cluster.process(member["name"])["pid"], signal.SIGKILL)
    await_exit(cluster, member)


def await_exit(cluster, member):
    eventually(lambda: cluster.process(member["name"])["pid"] is None, f"{member['name']} is gone")


def start(cluster, member):
    cluster.run("start", member["name"])
    eventually(lambda: cluster.process(member["name"])["state"] in ("primary", "backup"), "it has caught up")


def await_waiting_for(cluster, member, words):
    eventually(lambda: words in (cluster.process(member["name"])["waiting_for"] or ""), f"it says {words!r}")


def put_an_old_disk_beside_a_laggard(cluster, pallets, copy, keep_mark):
    """Leaves pallet 1 acknowledged, and held only by the member that is returned first, which is down."""
    holder, old, laggard = roles(cluster)
    kill(cluster, old)
    shutil.copytree(old["data_dir"], copy)
    start(cluster, old)
    kill(cluster, laggard)
    pallets.insert_one({"_id": 1})
    kill(cluster, holder)
    kill(cluster, old)
    shutil.rmtree(old["data_dir"])
    shutil.copytree(copy, old["data_dir"])
    if not keep_mark:
        os.remove(old["mark_file"])
    cluster.run("start", old["name"])
    cluster.run("start", laggard["name"])
    return holder, old


@pytest.mark.parametrize(("keep_mark", "why"), [(True, "older than its last sync"), (False, "no mark")])
def test_an_old_disk_and_a_laggard_wait_for_the_member_that_has_the_write(own, pallets, tmp_path, keep_mark, why):
    holder, old = put_an_old_disk_beside_a_laggard(own, pallets, tmp_path / "copy", keep_mark)
    await_waiting_for(own, old, why)
    with pytest.raises(PyMongoError) as unanswered, pymongo.timeout(5):
        pallets.find_one(1)
    assert unanswered.value.timeout
    assert "an answer from member" in own.process(old["name"])["waiting_for"]
    start(own, holder)
    assert ids(pallets.find()) == [0, 1]


def test_vouching_for_an_old_disk_gives_up_the_write_as_it_warns(own, pallets, tmp_path):
    holder, old = put_an_old_disk_beside_a_laggard(own, pallets, tmp_path / "copy", keep_mark=True)
    await_waiting_for(own, old, "vouch")
    own.run("vouch", old["name"], "--accept-data-loss")
    own.primary("g0")
    assert ids(pallets.find()) == [0]
    shutil.rmtree(holder["data_dir"])
    start(own, holder)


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
