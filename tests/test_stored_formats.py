"""What the releases of formats 29 to 32 left behind opens, or restores, whole. record_format.py says what is in it."""

import contextlib
import os
import re
import signal
import socket
import subprocess
import tarfile
from pathlib import Path
from unittest import mock

import bson
import pytest
from aging import Session
from harness import WAYBILL, Cluster, ClusterError, eventually, fails, status
from pymongo.errors import DuplicateKeyError, OperationFailure
from raw import Connection
from record_aged_ledger import AGED, PORT_AGED
from record_format import ADMIN, CLERK, PORTER, PORTS, RETRIED, UPPER, contents, fixture_of, search, tool
from record_format_29_after_a_loss import AFTER_A_LOSS, PORT_AFTER_A_LOSS
from record_standby import PORT_SOURCE, PORT_STANDBY, SOURCE, STANDBY
from test_bad_disks import fetch
from test_standby import Pair
from tools import waybill

pytestmark = pytest.mark.waybill_only


@pytest.fixture(scope="module", autouse=True)
def passwords():
    with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=ADMIN["password"], WAYBILL_PASSWORD=ADMIN["password"]):
        yield


def expected_of(fixture):
    return bson.decode((fixture / "expected.bson").read_bytes())


def unpack(packed, directory):
    with tarfile.open(packed) as archive:
        archive.extractall(directory, filter="data")


def mark_stores(directory, format_):
    """As a build does that opens them, or finalises that format."""
    for store in directory.glob("*/store"):
        (store / f"format.{format_}").touch()


def pass_check_of_prepares(directory):
    for store in directory.glob("*/store"):
        (store.parent / "settle-prepared").touch()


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
def unpacked(fixture, port, directory):
    cluster = Cluster(directory, port)
    unpack(fixture / "cluster.tar.xz", directory)
    # The recording has no secrets, and only `up` would make them.
    subprocess.run([WAYBILL, "certificates", "--dir", directory / "secrets", "127.0.0.1"], check=True, capture_output=True)
    with sole_use_of(port):
        remove_marks(cluster)
        try:
            yield cluster
        finally:
            cluster.run("down")
            remove_marks(cluster)


@pytest.fixture(scope="module", params=PORTS)
def format_(request):
    return request.param


@pytest.fixture(scope="module")
def expected(format_):
    return expected_of(fixture_of(format_))


@pytest.fixture(scope="module", params=["first start", "killed during its first start, and finalised"])
def cluster(request, format_, tmp_path_factory):
    with unpacked(fixture_of(format_), PORTS[format_], tmp_path_factory.mktemp("stored")) as cluster:
        if format_ == 29:
            pass_check_of_prepares(cluster.directory)
        cluster.run("up", "--detach")
        if request.param != "first start":
            for process in cluster.processes():
                os.kill(process["pid"], signal.SIGKILL)
            cluster.run("down")
            cluster.run("up", "--detach")
            cluster.run("finalize")
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.router(0, **ADMIN) as connected:
        yield connected


def test_every_collection_has_its_options_indexes_and_documents(client, expected):
    assert contents(client.freight) == expected["collections"]
    assert "searches" not in expected or search(client.freight) == expected["searches"]


def test_finished_and_prepared_transactions_keep_their_fates(client, expected):
    assert [status(client, it["id"]) for it in expected["outcomes"]] == [it["status"] for it in expected["outcomes"]]


def test_a_retry_is_not_applied_again(client, expected):
    with client.start_session() as session:
        session._materialize()
        session._server_session.session_id = expected["writer"]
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


def test_constraints_still_hold(client, format_):
    for key in range(100, 104) if format_ >= 32 else []:
        with pytest.raises(DuplicateKeyError):
            client.freight.parcels.insert_one({"_id": key, "label": "L-3"})
    with pytest.raises(DuplicateKeyError):
        client.freight.invoices.insert_one({"number": "I-3", "cents": 1})
    with fails(121):
        client.freight.invoices.insert_one({"number": "new", "cents": -1})


def check_users(cluster, format_):
    for login, name, count in [(CLERK, "invoices", 20), (PORTER, "scans", 20)][: 1 + (format_ >= 30)]:
        with cluster.router(1, **login) as user:
            assert user.freight[name].count_documents({}) == count
            with fails(13):
                user.freight[name].delete_many({})


def test_a_user_keeps_its_password_and_its_rights(cluster, format_):
    check_users(cluster, format_)


def test_the_moves_that_were_under_way_end_and_lose_nothing(client, expected):
    eventually(lambda: not client.admin.command("balancerStatus")["moves"], "the moves have ended")
    for name, recipient in expected["moves"].items():
        assert client.freight.command("locate", name, keys=[UPPER["min"]])["groups"] == [recipient]
        assert list(client.freight[name].find(sort=[("_id", 1)])) == expected["collections"][name]["documents"]


def test_the_stores_are_marked_so_that_releases_before_the_last_refuse_them(cluster):
    assert all((store / "format.32").exists() for store in cluster.directory.glob("*/store"))


@pytest.mark.parametrize("written_in", [30, 31, 32])
@pytest.mark.parametrize(("copy", "flags"), [("backup", []), ("archive", ["--to-time", "latest"])])
def test_a_backup_and_an_archive_restore_whole(written_in, copy, flags, tmp_path):
    expected = expected_of(fixture_of(written_in))
    unpack(fixture_of(written_in) / "copies.tar.xz", tmp_path)
    with Cluster.running(groups=2, settings={"auth": True}) as target, target.router(0, **ADMIN) as client:
        subprocess.run(tool(target, "restore", "--from", tmp_path / copy, *flags), check=True, timeout=120)
        assert contents(client.freight) == expected["collections"] | expected["backed_up"]
        assert search(client.freight) == expected["searches"]
        owner = {"user": {"user": ADMIN["username"], "db": "admin"}}
        assert [status(client, it["id"] | owner) for it in expected["outcomes"][:2]] == ["committed", "aborted"]
        check_users(target, written_in)


@pytest.mark.parametrize("last_opened_in", [29, 30, 31])
def test_prepares_of_format_29_are_refused_and_left_untouched(last_opened_in, tmp_path):
    def files():
        return {path: path.read_bytes() for path in [tmp_path / "cluster.toml", *tmp_path.glob("*-[abc]/**/*")] if path.is_file()}

    with unpacked(fixture_of(29), PORTS[29], tmp_path) as cluster:
        mark_stores(tmp_path, last_opened_in)
        before = files()
        with pytest.raises(ClusterError, match=r"refusing to start any process.*format 29 left prepared"):
            cluster.run("up", "--detach")
        for node in ("g0-a", "g1-c"):
            with pytest.raises(ClusterError, match="format 29 left prepared"):
                cluster.run("start", node)
        assert files() == before


def test_a_half_written_commit_moving_claim_replicas_and_an_earlier_loss_are_taken_over(tmp_path):
    expected = expected_of(AFTER_A_LOSS)
    with unpacked(AFTER_A_LOSS, PORT_AFTER_A_LOSS, tmp_path) as cluster, cluster.router(0) as client:
        pass_check_of_prepares(tmp_path)
        cluster.run("up", "--detach")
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


def test_a_standby_goes_on_following_and_can_be_promoted(tmp_path):
    expected = expected_of(SOURCE)
    with unpacked(SOURCE, PORT_SOURCE, tmp_path / "near") as source, unpacked(STANDBY, PORT_STANDBY, tmp_path / "far") as standby:
        for cluster in standby, source:
            cluster.run("up", "--detach")
        pair = Pair(source, standby)
        with pair.near, pair.far:
            with pair.following():
                pair.catch_up()
            pair.promote()
            assert contents(pair.far.freight) == expected["collections"]
            assert {status(pair.far, it) for it in expected["committed"]} == {"committed"}
            assert pair.far.freight.command("usersInfo", "porter")["users"][0]["roles"] == [{"role": "scanner", "db": "freight"}]


def check_aged_statuses(cluster: Cluster) -> None:
    sessions = [Session(key, commits=commits) for key, commits in enumerate(expected_of(AGED)["commits"])]
    expected = [it for session in sessions for it in session.statuses()]
    with cluster.router(0) as client:
        assert [(identity, status(client, identity)) for identity, _ in expected] == expected


def test_an_aged_ledger_is_packed_and_keeps_every_status(tmp_path: Path) -> None:
    def rows_packed(group: str) -> int:
        return int(re.findall(r"^waybill_ledger_rows_packed_total (\d+)", fetch(cluster.process(cluster.primary(group)), "/metrics"), re.MULTILINE)[0])

    with unpacked(AGED, PORT_AGED, tmp_path) as cluster:
        cluster.run("up", "--detach")
        waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "before")
        cluster.run("finalize")
        eventually(lambda: rows_packed("g0") > 100 and rows_packed("g1") > 100, "both ledgers are packed")
        cluster.run("down")
        cluster.run("up", "--detach")
        waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "after")
        with Connection(PORT_AGED) as connection:
            for it in expected_of(AGED)["fenced"]:
                write = {"update": "counters", "updates": [{"q": {"_id": 0}, "u": {"$set": {"ran": True}}}]}
                connection.command("aged", write | {"lsid": it["sessionId"], "txnNumber": it["transactionNumber"]})
            assert connection.command("aged", {"count": "counters", "query": {"ran": True}})["n"] == 0
        check_aged_statuses(cluster)
    for copy in "before", "after":
        with Cluster.running(groups=1) as target:
            waybill("restore", "--uri", target.uri, "--from", tmp_path / copy)
            check_aged_statuses(target)


@pytest.mark.parametrize(("copy", "flags"), [("backup", []), ("archive", ["--to-time", "latest"])])
def test_an_aged_backup_and_archive_restore_every_status(copy: str, flags: list[str], tmp_path: Path) -> None:
    unpack(AGED / "copies.tar.xz", tmp_path)
    with Cluster.running(groups=1) as target:
        waybill("restore", "--uri", target.uri, "--from", tmp_path / copy, *flags)
        check_aged_statuses(target)
