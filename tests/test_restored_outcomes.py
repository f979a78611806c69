"""A restored cluster never calls a transaction aborted while it holds its writes, nor committed if it does not."""

import contextlib
import os
import uuid
from pathlib import Path
from unittest import mock

import bson
import pytest
from bson import Binary, Int64
from harness import Cluster, eventually, fails, ids, shard, status, transaction_id
from pymongo import MongoClient
from raw import Connection
from tools import relay, waybill

OUTCOME_UNKNOWN = 900_021
PASSWORD = "s3cret"


@contextlib.contextmanager
def running(groups=1):
    with Cluster.running(groups=groups) as cluster, MongoClient(cluster.uri) as client:
        yield cluster, client


def new_id(number=1, session=None):
    return {"sessionId": session or {"id": Binary.from_uuid(uuid.uuid4())}, "transactionNumber": Int64(number)}


def send(cluster, identity, database, command):
    fields = {"lsid": identity["sessionId"], "txnNumber": identity["transactionNumber"], "autocommit": False}
    with Connection(cluster.ports[0]) as connection:
        return connection.command(database, {**command, **fields})


def bill(cluster, identity, name, ending="commitTransaction"):
    invoices = [{"_id": f"{name}-{part}"} for part in range(4)]
    assert send(cluster, identity, "shop", {"insert": "invoices", "documents": invoices, "startTransaction": True})["n"] == 4
    assert send(cluster, identity, "admin", {ending: 1})["ok"]
    return identity


def test_outcomes_outlive_a_removed_group_and_two_restores(tmp_path):
    with running(groups=2) as (old, client):
        client.shop.create_collection("invoices")
        client.admin.command("moveCollection", "shop.invoices", toShard="g1")
        session = new_id()["sessionId"]
        committed = [bill(old, new_id(number, session), number) for number in (1, 3, 700)]
        eventually(lambda: client.admin.command("removeShard", "g1")["state"] == "completed", "g1 is removed")
        # The first page of a listing ends among the last of these.
        sessions = [{"id": Binary.from_uuid(uuid.UUID(int=number << 100))} for number in range(1, 506)]
        committed += [bill(old, new_id(1, other), other["id"].hex()) for other in sessions][-10:]
        aborted = [new_id(2, session), bill(old, new_id(), "aborted", "abortTransaction"), new_id()]
        waybill("backup", "--uri", old.uri, "--out", tmp_path / "0")
        aborted.append(bill(old, new_id(701, session), "since the backup"))

    for generation in range(2):
        with running() as (new, client):
            waybill("restore", "--uri", new.uri, "--from", tmp_path / str(generation))
            assert send(new, committed[2], "admin", {"commitTransaction": 1})["ok"]
            assert send(new, committed[1], "admin", {"abortTransaction": 1})["codeName"] == "TransactionCommitted"
            assert send(new, aborted[2], "admin", {"abortTransaction": 1})["code"] == 251
            assert send(new, aborted[-1], "admin", {"commitTransaction": 1})["code"] == 251
            assert {status(client, identity) for identity in committed} == {"committed"}
            assert {status(client, identity) for identity in aborted} == {"aborted"}
            waybill("backup", "--uri", new.uri, "--out", tmp_path / str(generation + 1))


def test_a_number_that_a_backup_had_reached_does_not_run_again(tmp_path):
    charge = {"update": "invoices", "updates": [{"q": {"_id": 0}, "u": {"$inc": {"cents": 100}}}]}

    def retryable(cluster, identity):
        with Connection(cluster.ports[0]) as connection:
            return connection.command("shop", {**charge, "lsid": identity["sessionId"], "txnNumber": identity["transactionNumber"]})

    def transaction(cluster, identity):
        first = send(cluster, identity, "shop", {**charge, "startTransaction": True})
        return first, send(cluster, identity, "admin", {"commitTransaction": 1})

    with running() as (old, client):
        client.shop.invoices.insert_one({"_id": 0, "cents": 0})
        committed, written = new_id(700), new_id(9)
        assert transaction(old, committed)[1]["ok"] and retryable(old, written)["n"] == 1
        waybill("backup", "--uri", old.uri, "--out", tmp_path)
    with running() as (new, client):
        bill(new, new_id(), "so that the router has a route from before the restore")
        waybill("restore", "--uri", new.uri, "--from", tmp_path, "--drop")
        lower, (replay, commit) = transaction(new, new_id(1, committed["sessionId"]))[0], transaction(new, committed)
        for reply in lower, replay, retryable(new, written):
            assert reply["codeName"] == "TransactionTooOld" and "errorLabels" not in reply
        assert commit["ok"] and client.shop.invoices.find_one()["cents"] == 200
        assert transaction(new, new_id(701, committed["sessionId"]))[1]["ok"]
        assert retryable(new, new_id(10, written["sessionId"]))["n"] == 1
        assert client.shop.invoices.find_one()["cents"] == 400


def assert_only_they_are_refused(cluster, client, aborted):
    assert status(client, bill(cluster, new_id(1, aborted[-1]["sessionId"]), "never asked about")) == "committed"
    for identity in aborted:
        reply = send(cluster, identity, "shop", {"insert": "invoices", "documents": [{}], "startTransaction": True})
        assert (reply.get("codeName"), status(client, identity)) == ("TransactionTooOld", "aborted")


def test_an_id_that_was_called_aborted_cannot_commit_after_two_restores(tmp_path):
    session = new_id()["sessionId"]
    aborted = [new_id(number, session) for number in (5, 6)]
    with running() as (old, client):
        client.shop.create_collection("invoices")
        assert status(client, aborted[0]) == "aborted"
        waybill("backup", "--uri", old.uri, "--out", tmp_path / "0")
    with running() as (new, client):
        waybill("restore", "--uri", new.uri, "--from", tmp_path / "0")
        assert status(client, aborted[1]) == "aborted"
        waybill("backup", "--uri", new.uri, "--out", tmp_path / "1")
    with running() as (newest, client):
        waybill("restore", "--uri", newest.uri, "--from", tmp_path / "1")
        assert_only_they_are_refused(newest, client, aborted)


def test_a_restore_in_place_leaves_what_it_erases_unknown_here_and_in_later_backups(tmp_path):
    def write(cluster, identity):
        fields = {"lsid": identity["sessionId"], "txnNumber": identity["transactionNumber"]}
        with Connection(cluster.ports[0]) as connection:
            return connection.command("shop", {"insert": "invoices", "documents": [{"_id": "written"}], **fields})

    def check(cluster, client):
        for identity in erased, written:
            with fails(OUTCOME_UNKNOWN, mentioning="erased by the restore of backup"):
                status(client, identity)
        replies = [send(cluster, erased, "admin", {ending: 1}) for ending in ("commitTransaction", "abortTransaction")]
        assert [reply.get("code") for reply in (*replies, write(cluster, written))] == [OUTCOME_UNKNOWN] * 3
        assert [status(client, it) for it in (kept, later, aborted)] == ["committed", "committed", "aborted"]
        assert {name.split("-")[0] for name in ids(client.shop.invoices.find())} == {"kept", "later"}

    with running(groups=2) as (own, client):
        client.shop.create_collection("invoices")
        client.admin.command("moveCollection", "shop.invoices", toShard="g1")
        kept, written = bill(own, new_id(), "kept"), new_id()
        waybill("backup", "--uri", own.uri, "--out", tmp_path / "before")
        erased = bill(own, new_id(2, kept["sessionId"]), "erased")
        aborted = bill(own, new_id(), "aborted", "abortTransaction")
        assert write(own, written)["n"] == 1
        eventually(lambda: client.admin.command("removeShard", "g1")["state"] == "completed", "g1 is removed")
        waybill("restore", "--uri", own.uri, "--from", tmp_path / "before", "--drop")
        later = bill(own, new_id(), "later")
        check(own, client)
        waybill("backup", "--uri", own.uri, "--out", tmp_path / "after")
    with running() as (new, client):
        waybill("restore", "--uri", new.uri, "--from", tmp_path / "after")
        check(new, client)


def test_another_clusters_backup_erases_commits_only_if_it_replaces_a_collection():
    restore = ["restore", "--from", Path(__file__).parent / "backup_59a52e3", "--drop"]
    with running() as (own, client):
        client.notes.create_collection("own")
        identity = new_id()
        assert send(own, identity, "notes", {"insert": "own", "documents": [{}], "startTransaction": True})["n"] == 1
        assert send(own, identity, "admin", {"commitTransaction": 1})["ok"]
        waybill(*restore, "--uri", own.uri)
        assert status(client, identity) == "committed"
        waybill(*restore, "--uri", own.uri)
        with fails(OUTCOME_UNKNOWN, mentioning="erased"):
            status(client, identity)


def test_a_commit_is_not_acknowledged_for_a_restored_write(tmp_path):
    written = new_id()
    with running() as (old, client), Connection(old.ports[0]) as connection:
        fields = {"lsid": written["sessionId"], "txnNumber": written["transactionNumber"]}
        assert connection.command("shop", {"insert": "invoices", "documents": [{"_id": 0}], **fields})["n"] == 1
        waybill("backup", "--uri", old.uri, "--out", tmp_path)
    with running() as (new, client):
        waybill("restore", "--uri", new.uri, "--from", tmp_path)
        assert send(new, written, "admin", {"commitTransaction": 1})["code"] == 251
        assert status(client, written) == "committed"


@pytest.mark.parametrize("tells_writes", [True, False])
def test_an_earlier_releases_backup_confirms_a_commit_only_if_it_tells_writes_apart(tmp_path, tells_writes):
    def as_it_was(frame):
        """One release left out `written` if it was empty, and those before it always did."""
        reply = bson.decode(frame[21:])
        blocks = [block for outcome in reply.get("documents", []) for block in outcome.get("blocks", [])]
        for block in blocks:
            if not (tells_writes and block["written"]):
                del block["written"]
        body = frame[4:21] + bson.encode(reply)
        return (4 + len(body)).to_bytes(4, "little") + body if blocks else frame

    with running() as (old, _), relay(old, lambda *_: False, as_it_was) as uri:
        committed = bill(old, new_id(), "kept")
        waybill("backup", "--uri", uri, "--out", tmp_path)
    with running() as (new, client):
        waybill("restore", "--uri", new.uri, "--from", tmp_path)
        assert send(new, committed, "admin", {"commitTransaction": 1}).get("code") == (None if tells_writes else OUTCOME_UNKNOWN)
        assert status(client, committed) == "committed"


def test_a_commit_just_before_or_after_the_backups_time_is_not_guessed_at(tmp_path):
    close = {}
    with running(groups=2) as (old, client):
        shard(client.shop.invoices)

        def commit_first(name, command, _):
            moment = {("holdSnapshot", False): "before", ("listOutcomes", True): "after"}.get((name, "readConcern" in command))
            if moment and moment not in close:
                close[moment] = bill(old, new_id(), moment)

        with relay(old, commit_first) as uri:
            waybill("backup", "--uri", uri, "--out", tmp_path)
    with running() as (new, client):
        waybill("restore", "--uri", new.uri, "--from", tmp_path)
        assert {name.split("-")[0] for name in ids(client.shop.invoices.find())} == {"before"}
        for identity in close.values():
            with fails(OUTCOME_UNKNOWN):
                status(client, identity)
            reply = send(new, identity, "admin", {"commitTransaction": 1})
            assert reply["code"] == OUTCOME_UNKNOWN and "errorLabels" not in reply


def test_a_backup_without_outcomes_leaves_the_question_refused():
    with running() as (new, client):
        waybill("restore", "--uri", new.uri, "--from", Path(__file__).parent / "backup_59a52e3")
        earlier = new_id()
        with fails(OUTCOME_UNKNOWN):
            status(client, earlier)
        with new.router(0) as router, router.start_session() as session:
            session.start_transaction()
            router.shop.notes.insert_one({}, session=session)
            assert status(router, transaction_id(session)) == "aborted"
        client.admin.command("forgetUnknownOutcomes")
        assert status(client, earlier) == "aborted"


def test_a_backups_marks_last_only_while_its_documents_are_in_place(tmp_path):
    with running() as (cluster, client):

        def restore(day, *flags):
            waybill("restore", "--uri", cluster.uri, "--from", tmp_path / day, *flags)

        client.shop.invoices.insert_one({})
        waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "monday")
        identity = bill(cluster, new_id(), "later")
        waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "tuesday")
        restore("monday", "--drop")
        waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "wednesday")
        restore("tuesday", "--drop")
        restore("wednesday", "--collection", "shop.invoices", "--rename", "shop.invoices=shop.before")
        assert status(client, identity) == "committed"
        for flags in ["--collection", "shop.invoices"], []:
            restore("wednesday", "--drop", *flags)
            with fails(OUTCOME_UNKNOWN):
                status(client, identity)
            restore("tuesday", "--drop")
            assert status(client, identity) == "committed"


@pytest.fixture
def guarded():
    """Starts a cluster with logins, and gives a way to log in to it."""
    with contextlib.ExitStack() as stack:

        def start():
            with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD):
                cluster = stack.enter_context(Cluster.running(groups=1, settings={"auth": "true"}))
            return cluster, lambda name: stack.enter_context(MongoClient(cluster.uri, username=name, password=PASSWORD))

        yield start


def test_a_restored_outcome_is_its_own_users(guarded, tmp_path):
    old, log_in = guarded()
    for name in ("ada", "bob"):
        log_in("admin").admin.command("createUser", name, pwd=PASSWORD, roles=["readWriteAnyDatabase"])
    ada = log_in("ada")
    with ada.start_session() as session:
        session.with_transaction(lambda _: ada.shop.invoices.insert_one({}, session=session))
        identity = transaction_id(session)
    waybill("backup", "--uri", old.uri.replace("//", "//admin@"), "--out", tmp_path, password=PASSWORD)

    new, log_in = guarded()
    waybill("restore", "--uri", new.uri.replace("//", "//admin@"), "--from", tmp_path, password=PASSWORD)
    assert status(log_in("ada"), identity) == status(log_in("admin"), identity) == "committed"
    assert status(log_in("admin"), {**identity, "user": "ada"}) == "committed"
    assert status(log_in("ada"), new_id(2, identity["sessionId"])) == "aborted"
    with fails(OUTCOME_UNKNOWN):
        status(log_in("bob"), identity)
    ada = log_in("ada")
    with ada.start_session() as session, fails(225):
        session._materialize()
        session._server_session.session_id = identity["sessionId"]
        session._server_session._transaction_id = identity["transactionNumber"] - 1
        session.with_transaction(lambda _: ada.shop.invoices.insert_one({}, session=session))
    assert ada.shop.invoices.count_documents({}) == 1
