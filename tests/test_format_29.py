"""A cluster that the release of format 29 left behind opens whole. record_format_29.py says what is in it."""

import contextlib
import os
import signal
import socket
import tarfile
from pathlib import Path
from unittest import mock

import bson
import pytest
from harness import Cluster, eventually, fails, status
from pymongo.errors import DuplicateKeyError, OperationFailure
from record_format_29 import ADMIN, CLERK, FIXTURE, PORT, RETRIED, UPPER, contents
from record_format_29_after_a_loss import AFTER_A_LOSS, PORT_AFTER_A_LOSS

pytestmark = pytest.mark.waybill_only
EXPECTED = bson.decode((FIXTURE / "expected.bson").read_bytes())


@contextlib.contextmanager
def sole_use_of(port):
    with socket.socket(socket.AF_UNIX) as reservation:

        def reserve():
            with contextlib.suppress(OSError):
                reservation.bind(f"\0waybill-test-{port}")
                return True

        eventually(reserve, "the recorded cluster's port is free", seconds=180)
        yield


def remove_marks(cluster):
    for mark in Path("/dev/shm").glob(f"waybill.{cluster.name}.*"):
        mark.unlink()


@contextlib.contextmanager
def opened(fixture, port, directory):
    cluster = Cluster(directory, port)
    with tarfile.open(fixture / "cluster.tar.xz") as archive:
        archive.extractall(cluster.directory, filter="data")
    with sole_use_of(port):
        remove_marks(cluster)
        try:
            cluster.run("up", "--detach")
            yield cluster
        finally:
            cluster.run("down")
            remove_marks(cluster)


@pytest.fixture(scope="module", params=["first start", "killed during its first start"])
def cluster(request, tmp_path_factory):
    with (
        mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=ADMIN["password"]),
        opened(FIXTURE, PORT, tmp_path_factory.mktemp("format-29")) as cluster,
    ):
        if request.param != "first start":
            for process in cluster.processes():
                os.kill(process["pid"], signal.SIGKILL)
            cluster.run("down")
            cluster.run("up", "--detach")
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.router(0, **ADMIN) as connected:
        yield connected


def test_every_collection_has_its_options_indexes_and_documents(client):
    assert contents(client.freight) == EXPECTED["collections"]


def test_finished_and_prepared_transactions_keep_their_fates(client):
    assert [status(client, it["id"]) for it in EXPECTED["outcomes"]] == [it["status"] for it in EXPECTED["outcomes"]]


def test_a_retry_is_not_applied_again(client):
    with client.start_session() as session:
        session._materialize()
        session._server_session.session_id = EXPECTED["writer"]
        # Its receipt may have expired since the recording.
        with contextlib.suppress(OperationFailure):
            assert client.freight.command(RETRIED, session=session)["nModified"] == 1
        session._server_session.mark_dirty()
    assert client.freight.accounts.find_one(100)["cents"] == 1


@pytest.mark.parametrize(
    ("index", "query"),
    [
        ("tracking_1", {"tracking": "T-43"}),
        ("tags_1_weight_-1", {"tags": "seen", "weight": {"$gt": 12}}),
        ("owner_1", {"owner": "oslo"}),
        ("due_1", {"due": {"$type": "date"}, "weight": {"$gt": 50}}),
    ],
)
def test_an_index_finds_what_a_scan_does(client, index, query):
    def find(hint):
        return sorted(document["_id"] for document in client.freight.shipments.find(query, hint=hint))

    assert find(index) == find([("$natural", 1)]) != []


def test_constraints_still_hold(client):
    with pytest.raises(DuplicateKeyError):
        client.freight.invoices.insert_one({"number": "I-3", "cents": 1})
    with fails(121):
        client.freight.invoices.insert_one({"number": "new", "cents": -1})


def test_a_user_keeps_its_password_and_its_rights(cluster):
    with cluster.router(1, **CLERK) as clerk:
        assert clerk.freight.invoices.count_documents({}) == 20
        with fails(13):
            clerk.freight.invoices.delete_many({})


def test_the_moves_that_were_under_way_end_and_lose_nothing(client):
    eventually(lambda: not client.admin.command("balancerStatus")["moves"], "the moves have ended")
    for name, recipient in EXPECTED["moves"].items():
        assert client.freight.command("locate", name, keys=[UPPER["min"]])["groups"] == [recipient]
        assert list(client.freight[name].find(sort=[("_id", 1)])) == EXPECTED["collections"][name]["documents"]


def test_the_stores_are_marked_so_that_the_old_release_refuses_them(cluster):
    for store in cluster.directory.glob("*/store"):
        assert {path.name for path in store.glob("format.*")} > {"format.29"}


def test_a_half_written_commit_moving_claim_replicas_and_an_earlier_loss_are_taken_over(tmp_path):
    expected = bson.decode((AFTER_A_LOSS / "expected.bson").read_bytes())
    with opened(AFTER_A_LOSS, PORT_AFTER_A_LOSS, tmp_path) as cluster, cluster.router(0) as client:
        accounts, (across, only_in_lost, *sharers) = client.freight.accounts, expected["writers"]
        assert [accounts.find_one(key)["cents"] for key in expected["keys"]] == [1, 3, 1, 1, 1]
        assert [status(client, it) for it in (across, *sharers)] == ["committed"] * 3
        with pytest.raises(OperationFailure, match="OutcomeUnknown"):
            status(client, only_in_lost)

        client.admin.command("addShard", client.admin.command("listShards")["shards"][3]["host"])
        for used in expected["readers"]:
            with client.start_session() as session:
                session.start_transaction()
                session._materialize()
                session._server_session.session_id = used["sessionId"]
                session._server_session._transaction_id = used["transactionNumber"]
                session._server_session.mark_dirty()
                with fails(117, mentioning="has been run before"):
                    accounts.find_one(expected["keys"][0], session=session)
