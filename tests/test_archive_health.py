"""An archive takes every lawful write, and its archiver claims only what a restore would open."""

import bson
import pytest
from bson.raw_bson import RawBSONDocument
from harness import eventually, ids
from test_archive import archived, clusters, everything, following, next_second, now, restore, source, stretches, target  # noqa: F401
from test_tools_lose_nothing import STAGING, stop_while_publishing
from tools import relay, wait_for, waybill

# ruff: noqa: F811

pytestmark = pytest.mark.waybill_only


def ordered(*fields):
    """A document whose names may repeat."""
    body = b"".join(bson.encode({name: value})[4:-1] for name, value in fields)
    return RawBSONDocument((len(body) + 5).to_bytes(4, "little") + body + b"\0")


def test_fields_that_share_a_name_come_back_as_they_were(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    changes = [(["A", "B"], ["A", "C"]), (["A", {"by": 1}], ["A", {"by": 2}]), (["A"], ["A", "B"]), (["A", "B"], ["A"])]

    def seals(values):
        return {"seals": ordered(*[("seal", value) for value in values])}

    client.shop.pallets.insert_many({"_id": number, **seals(before)} for number, (before, _) in enumerate(changes))
    with following(old.uri, tmp_path):
        for number, (_, after) in enumerate(changes):
            client.shop.pallets.update_one({"_id": number}, {"$set": seals(after)})
        restore(new.uri, tmp_path, archived(client, tmp_path))
    assert everything(restored) == everything(client)


def test_an_update_whose_description_would_be_too_large_is_streamed_and_archived(source, target, tmp_path):
    (old, client), (new, restored) = source, target

    def readings(value):
        return {"readings": {f"{minute:03000}": value for minute in range(2500)}}

    client.shop.reefers.insert_one(readings(1))
    with following(old.uri, tmp_path), client.shop.watch([{"$changeStreamSplitLargeEvent": {}}], show_expanded_events=True) as stream:
        client.shop.reefers.update_one({}, {"$set": {**readings(2), "log": "x" * 100_000}})
        client.shop.reefers.update_one({}, {"$set": readings(3)})
        assert [stream.next()["fullDocument"]["readings"] for _ in range(2)] == [readings(it)["readings"] for it in (2, 3)]
        restore(new.uri, tmp_path, archived(client, tmp_path))
    assert everything(restored) == everything(client)


def test_a_largest_document_with_a_long_id_is_archived_without_a_gap(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    with following(old.uri, tmp_path):
        client.shop.scans.insert_one({"_id": "x" * 60_000, "scan": b"x" * ((16 << 20) - 60_100)})
        restore(new.uri, tmp_path, archived(client, tmp_path))
    assert everything(restored) == everything(client)


def latest_base(archive):
    return max((int(base.name) for base in archive.glob("bases/*") if base.name.isdigit()), default=0)


def test_a_refusal_that_lasts_is_a_gap_and_not_the_end(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    with old.router(0) as router, following(f"mongodb://127.0.0.1:{old.ports[0]}/", tmp_path) as archiver:
        router.admin.command("configureFailPoint", "failCommand", mode="alwaysOn", data={"failCommands": ["readChangeFeed"], "errorCode": 8})
        try:
            client.shop.things.insert_one({"_id": 1})
            eventually(lambda: latest_base(tmp_path), "there is another base")
        finally:
            router.admin.command("configureFailPoint", "failCommand", mode="off")
        wait_for(archiver, "GAP")
        wait_for(archiver, "Following")
    restore(new.uri, tmp_path, "latest")
    assert everything(restored) == everything(client)


@pytest.mark.parametrize("lost", [".", "archive.json", "bases", "data", "segments"])
def test_an_archiver_makes_up_for_what_its_store_loses(source, target, tmp_path, lost):
    (old, client), (new, restored), archive = source, target, tmp_path / "archive"
    client.shop.things.insert_one({"_id": 1})
    with following(old.uri, archive) as archiver:
        (archive / lost).rename(tmp_path / "lost")
        archive.mkdir(exist_ok=True)
        client.shop.things.insert_one({"_id": 2})
        eventually((archive / "archive.json").exists, "the header is there")
        if lost != "archive.json":
            eventually(lambda: latest_base(archive), "there is another base")
            wait_for(archiver, "GAP")
            wait_for(archiver, "Following")
        restore(new.uri, archive, archived(client, archive))
    assert everything(restored) == everything(client)


def test_a_time_with_a_closed_name_is_neither_claimed_nor_restored_and_a_later_one_is(source, target, tmp_path):
    (old, client), (new, restored), archive = source, target, tmp_path / "archive"
    for name in "ab":
        client.shop[name].insert_one({"_id": name})
    waybill("backup", "--uri", old.uri, "--out", tmp_path / "backup")
    client.drop_database("shop")
    claims = []
    with relay(old, lambda name, *_: name == "noteBackup" and claims.append(name)) as uri, following(uri, archive) as archiver:
        stop_while_publishing(old, "restore", "--from", tmp_path / "backup")
        moment = archived(client, archive)
        claims.clear()
        for _ in range(2):
            archived(client, archive)
        assert not claims
        wait_for(archiver, "cannot be restored whole")
        assert "only with --collection" in waybill("restore", "--from", archive, "--list-times")
        for choice in [], ["--collection", "shop.b"], ["--collection", "shop.*"]:
            assert "had closed shop.b" in restore(new.uri, archive, moment, *choice, succeeds=False)
        restore(new.uri, archive, moment, "--collection", "shop.a")

        client.shop.b.drop()
        eventually(lambda: claims, "the archiver claims again")
        restore(new.uri, archive, archived(client, archive), "--drop")
    assert list(everything(restored)) == ["shop.a"] and STAGING in client.list_database_names()


def test_a_backup_does_not_take_a_placeholder_for_an_empty_collection(source, tmp_path):
    cluster, client = source
    client.shop.command("create", "closed", restoring="adding")
    assert "had closed shop.closed" in waybill("backup", "--uri", cluster.uri, "--out", tmp_path, succeeds=False)


def test_a_collection_that_is_named_like_one_of_outs_is_restored(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    with following(old.uri, tmp_path):
        pass
    for ending in "totals", bson.ObjectId():
        client.shop[f"tmp.agg_out.{ending}"].insert_one({})
    moment, state = now(client), everything(client)
    client.drop_database("shop")
    with following(old.uri, tmp_path):
        archived(client, tmp_path)
    restore(new.uri, tmp_path, moment)
    assert everything(restored) == state


def test_a_second_has_its_own_users_though_no_document_was_written_after_it(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    client.shop.command("createUser", "clerk", pwd="secret", roles=[])
    with following(old.uri, tmp_path):
        pass
    next_second()
    second = next_second()
    client.shop.command("dropUser", "clerk")
    client.shop.command("createUser", "intruder", pwd="secret", roles=[])
    next_second()
    with following(old.uri, tmp_path):
        archived(client, tmp_path)
    client.shop.command("dropUser", "intruder")
    said = restore(new.uri, tmp_path, second)
    assert ids(restored.shop.command("usersInfo")["users"]) == ["shop.clerk"] and "users or roles changed" in said


def test_damage_beside_a_later_base_spares_earlier_times(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    client.shop.things.insert_one({"_id": 1})
    with following(old.uri, tmp_path):
        moment = archived(client, tmp_path)
    with following(old.uri, tmp_path, "--base-every-hours", 0.00001):
        eventually(lambda: latest_base(tmp_path), "there is another base")
    (tmp_path / f"segments/{latest_base(tmp_path):012}").write_bytes(b"damage")
    restore(new.uri, tmp_path, moment)
    assert everything(restored) == everything(client)
    with following(old.uri, tmp_path):
        restore(new.uri, tmp_path, archived(client, tmp_path), "--drop")


def test_an_earlier_base_stands_in_for_a_damaged_one(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    client.shop.things.insert_many({"_id": n} for n in range(3))
    with following(old.uri, tmp_path):
        client.shop.things.delete_one({"_id": 0})
        client.shop.others.insert_one({})
    with following(old.uri, tmp_path, "--base-every-hours", 0.00001):
        eventually(lambda: latest_base(tmp_path), "there is another base")
    with following(old.uri, tmp_path):
        client.shop.things.update_one({"_id": 1}, {"$set": {"paid": True}})
        moment = archived(client, tmp_path)
    first, *later = sorted((tmp_path / "bases").glob("[0-9]*"))
    for base in later:
        base.write_bytes(b"damage")
    assert "Trying the base before it" in restore(new.uri, tmp_path, moment)
    assert everything(restored) == everything(client)
    first.write_bytes(b"damage")
    assert "nothing was changed" in restore(new.uri, tmp_path, moment, "--drop", succeeds=False)


def test_no_time_after_a_lost_segment_is_offered(source, tmp_path):
    old, client = source
    with following(old.uri, tmp_path):
        eventually(lambda: client.shop.a.insert_one({}) and len(list(tmp_path.glob("segments/*"))) > 12, "there are many segments")
    sorted(tmp_path.glob("segments/*"))[2].unlink()
    for _, end in stretches(tmp_path):
        restore(old.uri, tmp_path, end, "--check")
