"""No one machine's clock may get a document deleted, or use up the cluster's time."""

import contextlib
import datetime
import glob
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import WAYBILL, Cluster, eventually, ids
from pymongo import UpdateOne
from pymongo.errors import PyMongoError

from drills import launcher

pytestmark = pytest.mark.waybill_only

HOUR = 3600
LIBRARY = "faketime/libfaketimeMT.so.1"


@pytest.fixture
def own():
    with Cluster.running(groups=1) as running:
        yield running


def await_return(cluster, name):
    eventually(lambda: cluster.process(name)["state"] in ("primary", "backup", "up"), f"{name} is back")


def restart_with_clock(cluster, name, offset):
    cluster.kill(name)
    start_with_clock(cluster, name, offset)


def start_with_clock(cluster, name, offset, **settings):
    library, *_ = glob.glob(f"/usr/lib/*/{LIBRARY}") + glob.glob(f"/usr/lib64/{LIBRARY}")
    clock = {"LD_PRELOAD": library} | ({"FAKETIME": offset} if offset else {})
    clock |= {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"} | settings
    subprocess.run([WAYBILL, "cluster", "start", "--dir", cluster.directory, name], env=os.environ | clock, check=True)
    await_return(cluster, name)


def elect(cluster, group, name):
    """It is made the only running member that has the last write."""
    while (primary := cluster.primary(group)) != name:
        (third,) = {f"{group}-{letter}" for letter in "abc"} - {name, primary}
        cluster.kill(third)
        with cluster.router(0) as client:
            client.db[f"made{os.urandom(4).hex()}"].insert_one({})
        cluster.kill(primary)
        cluster.run("start", third)
        await_return(cluster, third)
        cluster.run("start", primary)
        await_return(cluster, primary)


def until_answered(write, leases):
    """A router that hears from nobody for two seconds sends its clients away."""
    for _ in range(5):
        with contextlib.suppress(PyMongoError):
            return write(leases)
    return write(leases)


def await_a_whole_pass(leases):
    """The second of these is inserted after one pass has read its snapshot, so a later one deletes it."""
    for _ in range(2):
        leases.insert_one({"_id": "overdue", "at": datetime.datetime(2000, 1, 1, tzinfo=datetime.timezone.utc)})
        eventually(lambda: not leases.find_one("overdue"), "an overdue lease has expired")


@pytest.mark.parametrize("slow", ["g0-a", "router-0"])
def test_one_slow_clock_expires_nothing_that_it_has_renewed(own, slow):
    restart_with_clock(own, slow, "-2h")
    if slow == "g0-a":
        elect(own, "g0", slow)
    with own.router(0) as client:
        leases = client.db.leases
        leases.insert_many([{"_id": "counted", "n": 0}, {"_id": "piped"}, {"_id": "updated"}])
        leases.update_one({"_id": "counted"}, {"$inc": {"n": 1}, "$currentDate": {"at": True}})
        leases.update_one({"_id": "piped"}, [{"$set": {"at": "$$NOW"}}])
        leases.update_one({"_id": "updated"}, {"$currentDate": {"at": True}})
        leases.update_one({"_id": "upserted"}, {"$currentDate": {"at": True}}, upsert=True)
        leases.aggregate([{"$limit": 1}, {"$set": {"_id": "merged", "at": "$$NOW"}}, {"$merge": "leases"}])
        leases.create_index("at", expireAfterSeconds=HOUR)
        await_a_whole_pass(leases)
        assert sorted(ids(leases.find())) == ["counted", "merged", "piped", "updated", "upserted"]


def test_nor_does_a_slow_router_while_the_backups_beside_it_are_the_only_ones(own):
    """Of three machines, one is down, and another is slow."""
    slow, absent = [], []
    for group in ("catalog", "g0"):
        first, second = sorted({f"{group}-{letter}" for letter in "abc"} - {own.primary(group)})
        slow.append(first)
        absent.append(second)
    for name in slow:
        restart_with_clock(own, name, "-2h")
    for name in absent:
        own.kill(name)
    time.sleep(3)
    restart_with_clock(own, "router-0", "-2h")
    with own.router(0, tz_aware=True) as client:
        began = datetime.datetime.now(datetime.timezone.utc)
        client.db.leases.update_one({"_id": "piped"}, [{"$set": {"at": "$$NOW"}}], upsert=True)
        stamped = client.db.leases.find_one()["at"]
    for name in absent:
        own.run("start", name)
        await_return(own, name)
    assert began - stamped < datetime.timedelta(seconds=2)


def test_nor_does_a_slow_router_that_has_yet_to_hear_from_a_primary(own):
    with own.router(1) as client:
        client.db.leases.insert_many([{"_id": "piped"}, {"_id": "modified"}])
    writes = [
        lambda leases: leases.update_one({"_id": "piped"}, [{"$set": {"at": "$$NOW"}}]),
        lambda leases: leases.find_one_and_update({"_id": "modified"}, [{"$set": {"at": "$$NOW"}}]),
        lambda leases: leases.aggregate([{"$limit": 1}, {"$set": {"_id": "new", "at": "$$NOW"}}, {"$merge": "leases"}]),
    ]
    nodes = [process["pid"] for process in own.processes() if not process["name"].startswith("router")]
    own.kill("router-0")
    eventually(lambda: own.process("router-0")["pid"] is None, "the router is gone")
    began = datetime.datetime.now(datetime.timezone.utc)
    with ThreadPoolExecutor(4) as threads, own.router(0, tz_aware=True, heartbeatFrequencyMS=500) as client:
        with launcher.paused(nodes):
            pending = [threads.submit(start_with_clock, own, "router-0", "-2h")]
            pending += [threads.submit(until_answered, write, client.db.leases) for write in writes]
            # Long enough for them to arrive, as a rule. If they do not, nothing is shown.
            time.sleep(1.2)
        for each in pending:
            each.result()
        ages = {lease["_id"]: began - lease["at"] for lease in client.db.leases.find()}
    assert len(ages) == 3 and max(ages.values()) < datetime.timedelta(hours=1), ages


def test_one_fast_machine_expires_nothing_early(own):
    for name in ("catalog-a", "router-1"):
        restart_with_clock(own, name, "+2d")
    elect(own, "catalog", "catalog-a")
    with own.killed("router-0"), own.router(1) as client:
        leases = client.db.leases
        leases.insert_one({"_id": "fresh", "at": datetime.datetime.now(datetime.timezone.utc)})
        leases.create_index("at", expireAfterSeconds=HOUR)
        await_a_whole_pass(leases)
        assert ids(leases.find()) == ["fresh"]


def test_a_clock_past_the_end_of_time_does_not_take_the_cluster_there(own):
    for name in ("g0-a", "router-1"):
        restart_with_clock(own, name, "+100y")
    elect(own, "g0", "g0-a")
    with own.router(1) as client, client.start_session() as session:
        session.with_transaction(lambda _: client.db.steps.insert_one({"_id": 1}, session=session))
        client.db.steps.update_one({"_id": 1}, {"$currentDate": {"at": True}}, session=session)
        assert session.operation_time.time < time.time() + HOUR
        assert abs(client.db.steps.find_one()["at"].replace(tzinfo=datetime.timezone.utc).timestamp() - time.time()) < HOUR


def test_a_frozen_machine_stamps_nothing_early_as_it_thaws(own, tmp_path):
    """It has the router and both primaries. Another machine is down, so that they are not deposed."""
    lag, frozen_s = tmp_path / "lag", 2
    lag.write_text("-0s\n")
    machine = ["router-0", "g0-a", "catalog-a"]
    for name in machine:
        own.kill(name)
        start_with_clock(own, name, None, FAKETIME_TIMESTAMP_FILE=str(lag), FAKETIME_NO_CACHE="1", FAKETIME_DONT_FAKE_MONOTONIC="0")
    for group in ("g0", "catalog"):
        elect(own, group, f"{group}-a")
    piped = [{"$set": {"at": "$$NOW"}}]
    writes = [
        lambda leases: leases.update_one({"_id": 0}, {"$currentDate": {"at": True}}),
        lambda leases: leases.update_one({"_id": 1}, piped),
        lambda leases: leases.update_many({"_id": 2}, [{"$set": {"at": "$$then"}}], let={"then": "$$NOW"}),
        lambda leases: leases.find_one_and_update({"_id": 3}, piped),
        lambda leases: leases.aggregate([{"$match": {"_id": 4}}, *piped, {"$merge": "leases"}]),
        lambda leases: leases.database.client.bulk_write([UpdateOne({"_id": 5}, piped, namespace="db.leases")]),
    ]
    pids = [own.process(name)["pid"] for name in machine]
    with own.router(0, tz_aware=True, minPoolSize=len(writes)) as client, ThreadPoolExecutor(len(writes)) as threads:
        client.db.leases.insert_many([{"_id": number} for number in range(len(writes))])
        with own.killed("g0-c"), own.killed("catalog-c"):
            until_answered(writes[0], client.db.leases)
            with launcher.paused(pids):
                time.sleep(frozen_s)
                lag.write_text(f"-{frozen_s}s\n")
                sent = datetime.datetime.now(datetime.timezone.utc)
                pending = [threads.submit(until_answered, write, client.db.leases) for write in writes]
                time.sleep(0.1)
            for each in pending:
                each.result()
        early = {lease["_id"]: sent - lease["at"] for lease in client.db.leases.find()}
    assert max(early.values()) < datetime.timedelta(seconds=1), early


def test_a_backup_whose_clock_is_set_ahead_dates_nothing_though_the_other_is_down(own, tmp_path):
    lead = tmp_path / "lead"
    lead.write_text("+0d\n")
    fast, absent = sorted({f"g0-{letter}" for letter in "abc"} - {own.primary("g0")})
    own.kill(fast)
    start_with_clock(own, fast, None, FAKETIME_TIMESTAMP_FILE=str(lead), FAKETIME_NO_CACHE="1")
    with own.router(0, tz_aware=True) as client, own.killed(absent):
        leases = client.db.leases
        leases.insert_one({"_id": 0})
        (tmp_path / "next").write_text("+700d\n")
        (tmp_path / "next").replace(lead)
        time.sleep(1.5)
        leases.update_one({"_id": 0}, {"$currentDate": {"at": True}})
        late = leases.find_one()["at"] - datetime.datetime.now(datetime.timezone.utc)
        assert late.days < 1 or own.primary("g0") == fast, late
