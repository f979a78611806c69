"""What a real driver makes of an overload, a time limit and a write conflict."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pymongo
import pytest
from harness import TRANSIENT, Cluster, eventually, fails
from pymongo import UpdateOne, monitoring
from pymongo.errors import BulkWriteError, ConnectionFailure, PyMongoError

from drills.launcher import paused

pytestmark = pytest.mark.waybill_only

PASSWORD = "admin-s3cret"
OVERLOADED, TOO_LATE, CONFLICT = 462, 50, 112
ONE_MORE = {"$inc": {"crates": 1}}


@pytest.fixture(scope="module")
def cluster():
    """It has the users `root`, `clerk` and `porter`, who work on `freight`, and `warden`, who may also see everyone's operations."""
    with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD), Cluster.running(2, settings={"auth": True}) as running:
        with running.router(0, username="admin", password=PASSWORD) as client:
            works = {"role": "readWrite", "db": "freight"}
            for user, roles in {"root": ["root"], "clerk": [works], "porter": [works], "warden": [works, "clusterMonitor"]}.items():
                client.admin.command("createUser", user, pwd=PASSWORD, roles=roles)
        yield running


@pytest.fixture
def login(cluster):
    with contextlib.ExitStack() as clients:
        yield lambda user, router=0, **options: clients.enter_context(cluster.router(router, username=user, password=PASSWORD, **options))


@pytest.fixture
def root(login):
    client = login("root")
    client.admin.command("shardCollection", "freight.stock", key={"_id": "hashed"})
    client.freight.stock.insert_many({"_id": site, "crates": 0} for site in range(20))
    yield client
    client.admin.command("configureFailPoint", "failCommand", mode="off")
    client.drop_database("freight")


def crates(client):
    return [stock["crates"] for stock in client.freight.stock.find().sort("_id")]


def refuse(root, command, mode, **data):
    data = {"failCommands": [command], **(data or {"errorCode": OVERLOADED})}
    root.admin.command("configureFailPoint", "failCommand", mode=mode, data=data)


class Replies(monitoring.CommandListener):
    """Keeps the errors, and calls `after_failure`."""

    def __init__(self, after_failure=lambda: None):
        self.failures, self.after_failure = [], after_failure

    def started(self, event):
        pass

    def succeeded(self, event):
        pass

    def failed(self, event):
        self.failures.append(event.failure)
        self.after_failure()


@contextlib.contextmanager
def holding(client, site):
    with client.start_session() as session, session.start_transaction():
        client.freight.stock.update_one({"_id": site}, {"$set": {"held": True}}, session=session)
        yield


@pytest.mark.parametrize("write", ["update_one", "update_many"])
def test_a_write_that_was_refused_is_repeated_after_the_pause_that_it_was_told(root, login, write):
    replies = Replies()
    refuse(root, "update", {"times": 1})
    getattr(login("clerk", event_listeners=[replies]).freight.stock, write)({"_id": 0}, ONE_MORE)
    [refusal] = replies.failures
    assert crates(root)[0] == 1
    assert {"RetryableError", "NoWritesPerformed"} & set(refusal["errorLabels"]) == {"RetryableError"} and refusal["baseBackoffMS"] == 500
    assert ("RetryableWriteError" in refusal["errorLabels"]) == (write == "update_one")


def test_an_application_is_not_told_that_nothing_was_written_if_an_earlier_copy_may_have_been(root, login):
    replies = Replies(after_failure=lambda: refuse(root, "update", "alwaysOn"))
    stock = login("clerk", event_listeners=[replies], maxAdaptiveRetries=1).freight.stock
    refuse(root, "update", {"times": 1}, closeConnection=True)
    with fails(OVERLOADED) as caught:
        stock.update_one({"_id": 0}, ONE_MORE)
    assert caught.value.has_error_label("RetryableWriteError") and not caught.value.has_error_label("NoWritesPerformed")


def test_an_overloaded_commit_is_repeated_with_pauses_and_commits_once(root, login):
    replies = Replies()
    clerk = login("clerk", event_listeners=[replies])
    refuse(root, "commitTransaction", "alwaysOn")
    with ThreadPoolExecutor() as threads, clerk.start_session() as session:
        commit = threads.submit(session.with_transaction, lambda it: clerk.freight.stock.update_one({"_id": 0}, ONE_MORE, session=it))
        eventually(lambda: replies.failures, "the commit is refused")
        time.sleep(0.5)
        root.admin.command("configureFailPoint", "failCommand", mode="off")
        commit.result()
    assert len(replies.failures) < 50 and crates(root)[0] == 1


@pytest.mark.parametrize("ordered", [True, False])
def test_a_batch_that_runs_out_of_time_gives_exact_counts(root, ordered):
    updates = [{"q": {"_id": site}, "u": ONE_MORE} for site in range(20)]

    def run_out():
        # A machine that is very busy may leave no time to count, and the whole command then fails.
        root.freight.stock.update_many({}, {"$set": {"crates": 0}})
        with holding(root, 10), contextlib.suppress(pymongo.errors.ExecutionTimeout):
            return root.freight.command("update", "stock", updates=updates, ordered=ordered, maxTimeMS=300)

    reply = eventually(run_out, "a batch is counted")
    failed = {error["index"]: error["code"] for error in reply["writeErrors"]}
    made = [site for site in range(min(failed) if ordered else 20) if site not in failed]
    assert set(failed.values()) == {TOO_LATE} and 10 not in made and reply["n"] == reply["nModified"] == len(made)
    assert crates(root) == [int(site in made) for site in range(20)]


def test_drivers_take_such_a_batchs_error_for_a_timeout(root):
    with holding(root, 10), pymongo.timeout(0.3), pytest.raises(PyMongoError) as caught:
        root.freight.stock.bulk_write([UpdateOne({"_id": site}, ONE_MORE) for site in range(20)])
    assert caught.value.timeout
    assert not isinstance(caught.value, BulkWriteError) or caught.value.details["nModified"] == sum(crates(root))


def test_a_bulk_write_across_collections_stops_in_each_once_its_time_is_up(root):
    root.freight.trucks.insert_one({"_id": 0, "crates": 0})
    ops = [{"update": place, "filter": {"_id": key}, "updateMods": ONE_MORE} for place, key in [(0, 0), (0, 10), (1, 0)]]
    names = [{"ns": "freight.stock"}, {"ns": "freight.trucks"}]

    def run_out():
        with holding(root, 10), contextlib.suppress(pymongo.errors.ExecutionTimeout):
            return root.admin.command("bulkWrite", ops=ops, nsInfo=names, ordered=False, maxTimeMS=300)

    results = eventually(run_out, "a bulk write is counted")["cursor"]["firstBatch"]
    assert [result.get("code") for result in results[1:]] == [TOO_LATE, TOO_LATE]
    assert root.freight.trucks.find_one()["crates"] == crates(root)[10] == 0


def test_a_write_whose_client_has_gone_is_not_made(cluster, root, login):
    stock = login("clerk", 1, socketTimeoutMS=2000, retryWrites=False).freight.stock
    stock.find_one()
    with paused([cluster.process("router-1")["pid"]]), pytest.raises(ConnectionFailure):
        stock.update_one({"_id": 1}, ONE_MORE)
    stock.update_one({"_id": 1}, {"$set": {"checked": True}})
    assert crates(root)[1] == 0


@contextlib.contextmanager
def unreadable(root):
    """Keeps a transaction prepared on all the stock, so that a read of it waits."""

    def recount():
        with root.start_session() as session:
            session.with_transaction(lambda it: root.freight.stock.update_many({}, ONE_MORE, session=it))

    root.admin.command("configureFailPoint", "holdAfterVotes", mode="alwaysOn", data={"namespace": "freight.stock"})
    with ThreadPoolExecutor(20) as threads:
        try:
            threads.submit(recount)
            eventually(lambda: root.admin.command("serverStatus")["parked"]["holdAfterVotes"], "it is prepared")
            yield threads
        finally:
            root.admin.command("configureFailPoint", "holdAfterVotes", mode="off")


def test_default_max_time_ms_limits_reads_that_name_no_limit_on_every_router(root, login):
    def set_default(millis):
        root.admin.command("setClusterParameter", {"defaultMaxTimeMS": {"readOperations": millis}})

    freight = login("clerk", 1).freight
    limited = [{"find": "stock"}, {"count": "stock", "query": {"crates": 1}}, {"distinct": "stock", "key": "crates"}]
    limited.append({"aggregate": "stock", "pipeline": [], "cursor": {}})
    spared = [{"find": "stock", "maxTimeMS": 0}, {"find": "stock", "maxTimeMS": 60_000}]
    spared.append({"aggregate": "stock", "pipeline": [{"$out": "copy"}], "cursor": {}})
    spared.append({"update": "stock", "updates": [{"q": {"_id": 0}, "u": ONE_MORE}]})
    set_default(50)
    try:
        [parameter] = login("root", 1).admin.command("getClusterParameter", "*")["clusterParameters"]
        assert (parameter["_id"], parameter["readOperations"]) == ("defaultMaxTimeMS", 50)
        with unreadable(root) as threads:
            waiting = [threads.submit(freight.command, command) for command in spared]
            waiting.append(threads.submit(root.freight.command, "find", "stock"))
            for command in limited:
                with fails(TOO_LATE):
                    freight.command(command)
        assert [reply.result()["ok"] for reply in waiting] == [1] * len(waiting)
    finally:
        set_default(0)


def test_a_mistaken_cluster_parameter_is_refused_as_in_mongodb(root, login):
    for code, value in [(4, {}), (4, {"timeout": {}}), (2, {"defaultMaxTimeMS": 5}), (72, {"defaultMaxTimeMS": {}, "other": {}})]:
        with fails(code):
            root.admin.command("setClusterParameter", value)
    for code, value in [(2, {"readOperations": -1}), (14, {"readOperations": "5"}), (40415, {"writeOperations": 5})]:
        with fails(code):
            root.admin.command("setClusterParameter", {"defaultMaxTimeMS": value})
    for code, names in [(2, []), (4, "timeout"), (14, 1)]:
        with fails(code):
            root.admin.command("getClusterParameter", names)
    with fails(13):
        login("warden").admin.command("setClusterParameter", {"defaultMaxTimeMS": {}})


def test_a_conflict_names_its_collection_and_its_holder_only_to_those_who_may_see_that(root, login):
    def conflict(client):
        with client.start_session() as session, session.start_transaction():
            with fails(CONFLICT, TRANSIENT, mentioning="freight.stock") as caught:
                client.freight.stock.update_one({"_id": 0}, {"$set": {"crates": 5}}, session=session)
            session.abort_transaction()
        assert "holder" not in caught.value.details
        return '"night-shift"' in str(caught.value)

    entitled = [login(user, router) for user in ("clerk", "warden") for router in (0, 1)]
    with holding(login("clerk", appName="night-shift"), 0), ThreadPoolExecutor(6) as threads:
        stranger = threads.submit(conflict, login("porter"))
        # Another router's word comes through the catalog, and is not waited for long.
        list(threads.map(lambda client: eventually(lambda: conflict(client), "the holder is named", 20), entitled))
        assert not stranger.result()
