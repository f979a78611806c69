"""`waybill backup --since` copies only what is new, from secondaries, and each such backup is whole by itself."""

import contextlib
import functools
import hashlib
import json
import os
import random
import re
import shutil
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import bson
import pytest
from harness import Cluster, eventually, fails, ids, locate, shard
from pymongo import DeleteOne, InsertOne, MongoClient, UpdateOne
from pymongo.collection import Collection
from pymongo.database import Database
from test_backup import flip
from test_read_preference import backup_pages
from test_runbooks import laid_out, losing, own  # noqa: F401
from tools import RAW, contents, relay, started, waybill

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

# ruff: noqa: F811

pytestmark = pytest.mark.waybill_only

COUNT = 1500
# It cuts each group's part of these small collections into several slices.
SMALL_SLICES = ["--slice-bytes", 32 << 10]
Contents = dict[str, list[bytes]]


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with Cluster.running(groups=2) as running, running.router(0) as client:
        client.admin.command("balancerStop")
        yield running


@pytest.fixture(scope="module")
def client(cluster: Cluster) -> Iterator[MongoClient]:
    with MongoClient(cluster.uri) as connected:
        yield connected


def parcel(dice: random.Random, number: int) -> dict[str, Any]:
    """Half are large enough for a store to keep them apart from their keys."""
    return {"_id": number, "site": dice.randrange(100), "scans": 0, "label": dice.randbytes(dice.choice([20, 900]))}


def filled(collection: Collection, seed: int = 0) -> Collection:
    dice = random.Random(seed)
    collection.insert_many(parcel(dice, number) for number in range(0, 2 * COUNT, 2))
    return collection


def back_up(uri: str, out: Path, since: Path | None = None) -> int:
    """Gives how many documents it copied."""
    said = waybill("backup", "--uri", uri, "--out", out, *SMALL_SLICES, *(["--since", since] if since else []))
    assert "warning" not in said and "Starting again" not in said, said
    return copied(said)


def copied(said: str) -> int:
    return int(re.findall(r"Backing up: (\d+) documents", said)[-1])


def files_of(backup: Path) -> list[dict[str, Any]]:
    return [file for collection in json.loads((backup / "manifest.json").read_text())["collections"] for file in collection["files"]]


def in_backup(backup: Path) -> Contents:
    """It reads the files as the manual describes them."""
    found: Contents = {}
    for collection in json.loads((backup / "manifest.json").read_text())["collections"]:
        documents = []
        for file in collection["files"]:
            marks = zstd.decompress((backup / file["superseded"]["path"]).read_bytes()) if "superseded" in file else b""
            superseded = int.from_bytes(marks, "little")
            every = bson.decode_all(zstd.decompress((backup / file["path"]).read_bytes()), RAW)
            documents += [bytes(it.raw) for place, it in enumerate(every) if not superseded >> place & 1]
        found[collection["name"]] = sorted(documents)
    return found


def in_cluster(db: Database) -> Contents:
    return {name: contents(db[name]) for name in db.list_collection_names()}


def move_a_range(collection: Collection, key: dict[str, int]) -> None:
    [owner] = locate(collection, [key])
    collection.database.client.admin.command("moveChunk", collection.full_name, find=key, to="g1" if owner == "g0" else "g0")


def churn(dice: random.Random, collection: Collection, share: float) -> None:
    present = list(collection.find({}, {"site": 1}))
    chosen = dice.sample(present, int(len(present) * share))
    changes = [DeleteOne(it) if dice.random() < 0.3 else UpdateOne(it, {"$inc": {"scans": 1}}) for it in chosen]
    absent = sorted(set(range(3 * COUNT)) - set(ids(present)))
    collection.bulk_write([*changes, *(InsertOne(parcel(dice, number)) for number in dice.sample(absent, 1 + len(chosen) // 3))])


def test_only_what_has_changed_is_copied_and_secondaries_read_it(cluster: Cluster, db: Database, tmp_path: Path) -> None:
    parcels, pages_before = filled(shard(db.parcels)), backup_pages(cluster)
    first, second, third = (tmp_path / name for name in ("first", "second", "third"))
    assert back_up(cluster.uri, first) == COUNT and len(files_of(first)) > 4
    assert backup_pages(cluster) > pages_before

    parcels.update_many({"_id": {"$lt": 20}}, {"$inc": {"scans": 1}})
    parcels.delete_many({"_id": {"$gte": 2 * COUNT - 40}})
    parcels.insert_many({"_id": number} for number in (-1, 1001, 3 * COUNT))
    parcels.rename("renamed")
    assert back_up(cluster.uri, second, first) == 13
    assert back_up(cluster.uri, third, second) == 0
    oldest = {(first / file["path"]).stat().st_ino for file in files_of(first)}
    assert sum(file["documents"] for file in files_of(third) if (third / file["path"]).stat().st_ino not in oldest) == 13

    shutil.rmtree(first)
    shutil.rmtree(second)
    assert f"{COUNT - 17} documents" in waybill("restore", "--check", "--from", third)
    before = in_cluster(db)
    waybill("restore", "--uri", cluster.uri, "--from", third, "--drop")
    assert in_backup(third) == before == in_cluster(db)


def test_a_long_chain_stays_right_and_stays_small(cluster: Cluster, db: Database, tmp_path: Path) -> None:
    dice, earlier = random.Random(1), None
    twins, plain = filled(shard(db.twins, {"site": "hashed"})), filled(db.plain, seed=1)
    sites = range(100, 200)
    owners = locate(twins, ({"site": site} for site in sites))
    here, there = ([site for site, owner in zip(sites, owners, strict=True) if owner == group] for group in ("g0", "g1"))
    for night in range(12):
        churn(dice, twins, 0.6 if night == 8 else 0.05)
        churn(dice, plain, 0.02)
        if night in (1, 3):
            # A new shard key takes a document to the group that has its twin.
            twins.insert_many({"_id": -night, "site": site} for site in (here[0], there[0]))
            twins.update_one({"_id": -night, "site": there[0]}, {"$set": {"site": here[1]}})
        elif night == 4:
            move_a_range(twins, {"site": 5})
        elif night == 5:
            plain.delete_many({"_id": {"$lt": COUNT}})
            db.client.admin.command("stepDownPrimary", "g0")
        elif night == 10:
            plain.drop()
            filled(plain, seed=2)
        backup = tmp_path / str(night)
        back_up(cluster.uri, backup, earlier)
        assert in_backup(backup) == in_cluster(db), f"on night {night}"
        layers = [int(found[1]) for file in files_of(backup) if (found := re.search(r"\.(\d+)-g", file["path"]))]
        assert max(layers) < 6
        earlier = backup
    assert earlier and sum(file["documents"] for file in files_of(earlier)) < 2 * sum(map(len, in_cluster(db).values()))


def test_the_groups_between_which_a_range_has_moved_are_copied_afresh(cluster: Cluster, db: Database, tmp_path: Path) -> None:
    """The donor's orphans have the stamps that its documents had."""
    parcels = filled(shard(db.parcels, {"_id": 1}))
    back_up(cluster.uri, tmp_path / "first")
    db.client.admin.command("split", parcels.full_name, middle={"_id": COUNT})
    assert back_up(cluster.uri, tmp_path / "split", tmp_path / "first") == 0
    move_a_range(parcels, {"_id": 0})
    assert back_up(cluster.uri, tmp_path / "moved", tmp_path / "split") == COUNT
    assert in_backup(tmp_path / "moved") == in_cluster(db)


def test_a_version_that_the_earlier_backup_lacks_is_fetched_however_old(cluster: Cluster, db: Database, tmp_path: Path) -> None:
    parcels = filled(db.parcels)
    back_up(cluster.uri, tmp_path / "first")
    parcels.update_many({"site": {"$lt": 10}}, {"$inc": {"scans": 1}})

    # The index then says that its layers are later than every version, as they are once a vouched disk has gone back.
    index, sums = tmp_path / "first/index/slices.json", tmp_path / "first/SHA256SUMS"
    index.write_text(re.sub(r'"time":\[\d+', '"time":[4000000000', index.read_text()))
    sums.write_text(re.sub(r"\w+(?=  index/slices)", hashlib.sha256(index.read_bytes()).hexdigest(), sums.read_text()))
    assert back_up(cluster.uri, tmp_path / "second", tmp_path / "first") == parcels.count_documents({"scans": 1})
    assert in_backup(tmp_path / "second") == in_cluster(db)


def test_damage_to_the_earlier_backup_is_never_passed_on(cluster: Cluster, db: Database, tmp_path: Path) -> None:
    filled(db.parcels)
    back_up(cluster.uri, whole := tmp_path / "whole")
    db.parcels.delete_one({"_id": 0})
    data = files_of(whole)[0]["path"]
    stamps = data.replace("data/", "index/").replace(".bson", ".stamps")
    harms: list[tuple[str, Callable[[Path], None]]] = [(data, flip), (data, os.remove), (stamps, flip), ("index/slices.json", flip)]
    for number, (name, harm) in enumerate(harms):
        earlier, later = shutil.copytree(whole, tmp_path / f"earlier{number}"), tmp_path / f"later{number}"
        harm(earlier / name)
        said = waybill("backup", "--uri", cluster.uri, "--out", later, "--since", earlier)
        assert "cannot be built on" in said and copied(said) == COUNT - 1
        assert in_backup(later) == in_cluster(db)

    back_up(cluster.uri, layered := tmp_path / "layered", whole)
    [marks] = layered.glob("index/*.superseded.zst")
    flip(marks)
    assert marks.name in waybill("restore", "--check", "--from", layered, succeeds=False)
    (whole / "SHA256SUMS").unlink()
    for mistake in (whole, tmp_path / "nowhere"):
        assert "--since cannot use" in waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "none", "--since", mistake, succeeds=False)


def test_it_keeps_its_time_through_kills_a_move_and_a_drop(cluster: Cluster, db: Database, tmp_path: Path) -> None:
    dice, parcels, doomed = random.Random(2), filled(shard(db.parcels)), filled(shard(db.to_drop))
    back_up(cluster.uri, tmp_path / "first")
    churn(dice, parcels, 0.2)
    churn(dice, doomed, 0.2)
    expected = in_cluster(db)

    def restart(state: str) -> None:
        member = cluster.processes(group="g0", state=state)[-1]["name"]
        with cluster.killed(member):
            pass

    def stop_a_secondary() -> None:
        stack.enter_context(cluster.killed(cluster.processes(group="g1", state="backup")[-1]["name"]))

    faults: list[Callable[[], object]] = [
        lambda: churn(dice, parcels, 0.2),
        lambda: move_a_range(parcels, {"_id": 0}),
        doomed.drop,
        stop_a_secondary,
        lambda: restart("primary"),
        lambda: (cluster.restart("router-0"), eventually(lambda: cluster.process("router-0")["state"] == "up", "the router is back")),
    ]

    def strike(name: str, command: dict[str, Any], _frame: bytes) -> bool:
        if name == "readSnapshot" and "since" in command and faults:
            faults.pop(0)()
        return False

    with contextlib.ExitStack() as stack, relay(cluster, strike) as uri:
        said = waybill("backup", "--uri", uri, "--out", tmp_path / "second", "--since", tmp_path / "first", "--jobs", 1, *SMALL_SLICES)
    assert not faults and "Starting again" not in said and copied(said) < COUNT
    assert in_backup(tmp_path / "second") == expected


def test_one_that_is_killed_is_no_backup_and_harms_none(cluster: Cluster, db: Database, tmp_path: Path) -> None:
    filled(db.parcels)
    back_up(cluster.uri, first := tmp_path / "first")
    expected = in_cluster(db)
    db.parcels.update_many({"site": {"$lt": 30}}, {"$inc": {"scans": 1}})
    with started("backup", "--uri", cluster.uri, "--out", tmp_path / "killed", "--since", first, "--jobs", 1, "--mib-per-s", 0.02):
        eventually(lambda: any(it.stat().st_nlink > 1 for it in first.glob("data/*")), "a file has been linked")
    assert "incomplete" in waybill("restore", "--check", "--from", tmp_path / "killed", succeeds=False)
    shutil.rmtree(tmp_path / "killed")
    assert "whole" in waybill("restore", "--check", "--from", first) and in_backup(first) == expected


def test_a_slice_takes_only_keys_and_any_key_will_do(db: Database) -> None:
    filled(db.parcels)
    [group] = locate(db.parcels, [{"_id": 0}])
    concern = {"level": "snapshot", "atClusterTime": db.client.admin.command("holdSnapshot")["atClusterTime"]}
    read = functools.partial(db.command, "readSnapshot", "parcels", group=group, readConcern=concern)
    with fails(14):
        read(slice={"from": "a"})
    with fails(40415):
        read(slice={}, resume=b"")
    [first, second, *_] = read(slice={}, cutBytes=1)["cuts"]
    whole = ids(read(slice={"from": first, "until": second})["documents"])
    # It falls among the first document's versions.
    assert ids(read(slice={"from": first + b"\0", "until": second})["documents"]) == whole[1:]
    assert read(slice={"from": second, "until": first})["documents"] == []


def test_a_lost_group_is_repaired_from_the_layers(own: tuple[Cluster, MongoClient], tmp_path: Path) -> None:
    cluster, client = own
    crates = laid_out(client, "crates", "_id", ["g0", "g1"])
    crates.insert_many({"_id": number, "day": "monday"} for number in range(20))
    back_up(cluster.uri, tmp_path / "monday")
    crates.delete_one({"_id": 11})
    crates.update_one({"_id": 12}, {"$set": {"day": "tuesday"}})
    assert back_up(cluster.uri, tmp_path / "tuesday", tmp_path / "monday") == 1
    expected = contents(crates)
    with losing(cluster, client, "g1"):
        # The successor owns the same ranges, and has none of the documents.
        back_up(cluster.uri, tmp_path / "bereft", tmp_path / "tuesday")
        assert in_backup(tmp_path / "bereft")["crates"] == contents(crates) != expected
        waybill("restore", "--uri", cluster.uri, "--from", tmp_path / "tuesday", "--lost-group", "g1")
        assert contents(crates) == expected
