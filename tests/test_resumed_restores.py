"""A restore that is run again knows its earlier run, and has nothing left to do to the collections that it opened."""

import hashlib

import pytest
from harness import fails, ids, status
from test_archive import archived, following
from test_restored_outcomes import OUTCOME_UNKNOWN
from test_runbooks import commit
from test_tools_lose_nothing import STAGING, FirstCopies, client, own, stop_while_publishing  # noqa: F401
from tools import finish, relay, started, wait_for, waybill

# ruff: noqa: F811

pytestmark = pytest.mark.waybill_only


def kill_at(cluster, is_moment, *restore):
    """That command never arrives."""

    def kill(name, command, _frame):
        return is_moment(name, command) and not process.kill()

    with relay(cluster, kill) as uri, started(*restore, "--uri", uri) as process:
        assert process.wait(120) < 0


@pytest.fixture
def restore(own, client, tmp_path):
    for name in "ab":
        client.shop[name].create_index("at", expireAfterSeconds=60)
        client.shop[name].insert_one({"_id": 1})
    waybill("backup", "--uri", own.uri, "--out", tmp_path)
    return ["restore", "--from", tmp_path, "--drop"]


def test_one_time_is_one_backup_whatever_its_files(own, client, tmp_path, restore):
    """An archive's manifest changes with each new base."""
    stop_while_publishing(own, *restore)
    client.shop.a.insert_one({"_id": 2})
    manifest, sums = tmp_path / "manifest.json", tmp_path / "SHA256SUMS"
    texts = manifest.read_bytes(), manifest.read_bytes() + b"\n"
    manifest.write_bytes(texts[1])
    sums.write_text(sums.read_text().replace(*(hashlib.sha256(text).hexdigest() for text in texts)))
    waybill(*restore, "--uri", own.uri)
    assert sorted(ids(client.shop.a.find())) == [1, 2]


def test_a_later_latest_does_not_replace_what_an_unfinished_restore_has_opened(own, client, tmp_path):
    restore = ["restore", "--from", tmp_path, "--drop", "--to-time"]
    with following(own.uri, tmp_path):
        for name in "ab":
            client.shop[name].insert_one({"_id": 1})
        first = "{},{}".format(*archived(client, tmp_path))
        archived(client, tmp_path)
    stop_while_publishing(own, *restore, first)
    client.shop.a.insert_one({"_id": 2})
    assert f"--to-time {first}" in waybill(*restore, "latest", "--uri", own.uri, succeeds=False)
    waybill(*restore, first, "--uri", own.uri)
    assert sorted(ids(client.shop.a.find())) == [1, 2]


def test_a_lone_marker_does_not_mean_that_the_parts_are_in_place(own, client, restore):
    client.shop.a.delete_many({})
    kill_at(own, lambda name, _: name == "restoreOutcomes", *restore)
    for name in client[STAGING].list_collection_names():
        if not name.startswith("publishing."):
            client[STAGING][name].drop()
    waybill(*restore, "--uri", own.uri)
    assert ids(client.shop.a.find()) == [1]


@pytest.mark.parametrize("choice", [[], ["--collection", "shop.a"]])
def test_an_opened_collection_has_its_lifetimes_and_keeps_its_commits(own, client, restore, choice):
    def insert(id):
        return commit(client, lambda session: client.shop.a.insert_one({"_id": id}, session=session))

    erased, targets = insert(2), []

    def follows_the_opening(_name, command):
        return "shop.a" in targets or targets.append(command.get("to"))

    kill_at(own, follows_the_opening, *restore, *choice)
    kept = insert(3)
    client.shop.a.rename("rotated")
    assert client.shop.rotated.index_information()["at_1"].get("expireAfterSeconds") == 60
    client.shop.rotated.rename("a")
    waybill(*restore, *choice, "--uri", own.uri)
    assert sorted(ids(client.shop.a.find())) == [1, 3] and status(client, kept) == "committed"
    with fails(OUTCOME_UNKNOWN):
        status(client, erased)


def test_a_part_ends_once_the_restore_has_and_joins_the_next(own, client, restore):
    first, second = ([*restore, "--uri", own.uri, "--part", part] for part in ("1/2", "2/2"))
    for is_repeat in False, True:
        with started(*first) as leading:
            wait_for(leading, "Waiting for part 2/2")
            assert "Loaded" in waybill(*second) and "Restored" in finish(leading)
        if not is_repeat:
            with started(*second) as again:
                assert again.wait(60) == 0 and "has finished" in finish(again)


def test_an_import_replaces_no_closed_name(own, client, tmp_path_factory, restore):
    stop_while_publishing(own, *restore)
    file = tmp_path_factory.mktemp("import") / "b.json"
    file.write_text("{}")
    assert "is being restored" in waybill("import", "--uri", own.uri, "--from", file, "--db", "shop", "--drop", succeeds=False)


def test_a_late_copy_of_its_marking_marks_no_later_commit(own, client, restore):
    late = FirstCopies({"markErasedOutcomes"})
    with relay(own, late) as uri:
        waybill(*restore, "--uri", uri)
    later = commit(client, lambda session: client.shop.a.insert_one({}, session=session))
    late.arrive(own)
    assert status(client, later) == "committed"


def test_a_part_that_wakes_after_the_end_leaves_the_restore_finished(own, client, restore):
    replaced = []

    def replace(name, *_):
        if name in ("insert", "update") and not replaced:
            replaced.append(waybill(*restore, "--uri", own.uri, "--part", "2/2") + finish(leading))

    with started(*restore, "--uri", own.uri, "--part", "1/2") as leading, relay(own, replace) as uri:
        assert "has finished" in waybill(*restore, "--uri", uri, "--part", "2/2", "--jobs", 1)
    assert replaced and STAGING not in client.list_database_names()


@pytest.mark.parametrize("is_made_again", [False, True])
def test_an_applications_drop_of_the_last_closed_name_erases_nothing(own, client, restore, is_made_again):
    stop_while_publishing(own, *restore)
    client.shop.a.insert_one({"_id": 2})
    client.shop.b.drop()
    if is_made_again:
        client.shop.b.insert_one({"_id": 3})
    assert "to carry on" in waybill(*restore, "--uri", own.uri, succeeds=False)
    client.shop.b.drop()
    waybill(*restore, "--uri", own.uri)
    assert [sorted(ids(client.shop[name].find())) for name in "ab"] == [[1, 2], [1]]
