"""What drivers send when they retry, replayed by hand: to the same router, to another, late, and twice at once."""

import time

import pytest
from bson import DatetimeMS, Int64
from harness import TRANSIENT, eventually, ids_by_group, shard, status
from raw import Connection, message, new_session

pytestmark = pytest.mark.waybill_only


class Session:
    """One `lsid`, over a connection to each router, on accounts that are each in a group of their own."""

    def __init__(self, collection, routers):
        self.collection, self.routers, self.lsid = collection, routers, new_session()
        self.keys = list(ids_by_group(collection).values())[:3]
        collection.insert_many({"_id": key, "n": 0} for key in self.keys)
        self.token = {}

    def body(self, command, number, **fields):
        return {**command, "lsid": self.lsid, "txnNumber": Int64(number), **fields}

    def retryable(self, command, number=1, router=0):
        return self.routers[router].command(self.collection.database.name, self.body(command, number))

    def increment(self, account):
        return {
            "update": self.collection.name,
            "updates": [{"q": {"_id": self.keys[account]}, "u": {"$inc": {"n": 1}}}],
        }

    def statement(self, account, number=1, router=0, start=False):
        fields = {"startTransaction": True} if start else {}
        body = self.body(self.increment(account), number, autocommit=False, **fields)
        reply = self.routers[router].command(self.collection.database.name, body)
        if "recoveryToken" in reply:
            self.token = {"recoveryToken": reply["recoveryToken"]}
        return reply

    def write(self, accounts, number=1):
        for account in range(accounts):
            assert self.statement(account, number, start=account == 0)["nModified"] == 1

    def end(self, verb="commit", number=1, router=0):
        return self.routers[router].command("admin", self.ending(verb, number))

    def ending(self, verb="commit", number=1):
        return self.body({f"{verb}Transaction": 1}, number, autocommit=False, **self.token)

    def status(self, number=1):
        return status(self.collection.database.client, {"sessionId": self.lsid, "transactionNumber": Int64(number)})

    def balances(self):
        return [self.collection.find_one(key)["n"] for key in self.keys]


@pytest.fixture
def routers(cluster):
    with Connection(cluster.ports[0]) as first, Connection(cluster.ports[1]) as second:
        yield first, second


@pytest.fixture
def session(sharded, routers):
    return Session(sharded, routers)


def assert_can_never_commit(reply):
    assert (reply["ok"], reply["code"], reply["errorLabels"]) == (0, 251, [TRANSIENT]), reply


@pytest.mark.parametrize("groups", [1, 3])
@pytest.mark.parametrize("with_token", [True, False])
def test_a_commit_repeated_through_another_router_succeeds(session, groups, with_token):
    session.write(groups)
    committed = session.end()
    assert committed["ok"] == 1
    if not with_token:
        session.token = {}
    repeated = session.end(router=1)
    assert repeated["ok"] == 1, repeated
    assert session.balances() == [1] * groups + [0] * (3 - groups)
    assert session.end("abort", router=1)["ok"] == 0
    assert session.status() == "committed"


@pytest.mark.parametrize("groups", [1, 3])
def test_a_commit_that_another_router_refuses_is_fenced(session, groups):
    session.write(groups)
    assert_can_never_commit(session.end(router=1))
    assert_can_never_commit(session.end(router=0))
    assert (session.balances(), session.status()) == ([0, 0, 0], "aborted")


def test_two_routers_racing_to_commit_agree(session):
    commits = 0
    for number in range(1, 31):
        session.write(3, number)
        for router in session.routers[:: 1 if number % 2 else -1]:
            router.send(message({**session.ending(number=number), "$db": "admin"}))
        first, second = (router.receive() for router in session.routers)
        assert first["ok"] == second["ok"] == (session.status(number) == "committed"), (first, second)
        commits += first["ok"]
    assert session.balances() == [commits] * 3


def test_an_abort_through_another_router_holds(session):
    session.write(2)
    session.end("abort", router=1)
    assert_can_never_commit(session.end())
    assert session.balances() == [0, 0, 0]


def test_a_second_start_does_not_reset_the_transaction(session):
    """Node's driver marks every statement as the first when they run in parallel."""
    for account in range(3):
        assert session.statement(account, start=True)["ok"] == 1
    assert session.end()["ok"] == 1
    assert session.balances() == [1, 1, 1]


def test_a_router_never_joins_a_transaction_part_way(session):
    session.write(1)
    assert_can_never_commit(session.statement(1, router=1))
    assert session.balances()[1] == 0


def test_a_higher_number_ends_an_open_transaction_and_a_lower_never_runs(session):
    session.write(2, number=5)
    session.write(1, number=6)
    assert session.statement(2, number=4, start=True)["code"] == 225
    assert session.end(number=5)["ok"] == 0
    assert session.end(number=6)["ok"] == 1
    assert session.balances() == [1, 0, 0]
    assert [session.status(number) for number in (4, 5, 6)] == ["aborted", "aborted", "committed"]


def test_an_id_that_was_called_aborted_never_commits(session):
    assert session.status() == "aborted"
    session.statement(0, start=True)
    assert session.end()["ok"] == 0
    assert session.balances() == [0, 0, 0]


@pytest.mark.parametrize("point", ["holdAfterVotes", "holdAfterFirstDecide"])
def test_a_commit_held_after_its_votes_is_committed_for_everyone(session, point):
    owner = session.routers[0]
    session.write(3)
    with Connection(owner.socket.getpeername()[1]) as control:
        assert control.command("admin", {"configureFailPoint": point, "mode": "alwaysOn"})["ok"] == 1
        try:
            owner.send(message({**session.ending(), "$db": "admin"}))
            eventually(lambda: control.command("admin", {"serverStatus": 1})["parked"][point], "the commit is held")
            assert session.end(router=1)["ok"] == 1
            assert session.balances() == [1, 1, 1]
        finally:
            control.command("admin", {"configureFailPoint": point, "mode": "off"})
    assert owner.receive()["ok"] == 1


@pytest.mark.parametrize("router", [0, 1])
def test_a_retried_write_applies_once_and_gets_its_first_answer(session, router):
    name, key = session.collection.name, session.keys[0]
    commands = [
        session.increment(0),
        {"insert": name, "documents": [{"_id": f"new {n}"} for n in range(10)]},
        {"findAndModify": name, "query": {"_id": key}, "update": {"$inc": {"n": 1}}, "new": True},
        {"update": name, "updates": [{"q": {"kind": "upserted"}, "u": {"$inc": {"n": 1}}, "upsert": True}]},
        {"delete": name, "deletes": [{"q": {"_id": {"$type": "string"}}, "limit": 1}]},
    ]
    for number, command in enumerate(commands, start=1):
        first = session.retryable(command, number)
        assert first["ok"] == 1 and "writeErrors" not in first, first
        session.collection.update_one({"_id": key}, {"$set": {"touched": number}})
        second = session.retryable(command, number, router)
        times = {"operationTime": None, "$clusterTime": None}
        assert second | times == first | times
        assert session.status(number) == "committed"
    assert session.balances() == [2, 0, 0]
    assert session.collection.count_documents({"_id": {"$type": "string"}}) == 9
    assert [found["n"] for found in session.collection.find({"kind": "upserted"})] == [1]


def test_a_retry_racing_its_original_applies_once(db, routers):
    """With no shard key in the filter, the two copies could each pick a different group's document."""
    session = Session(shard(db.accounts), routers)
    update = {"update": "accounts", "updates": [{"q": {"n": {"$gte": 0}}, "u": {"$inc": {"n": 1}}}]}
    for number in range(1, 21):
        for router in routers:
            router.send(message({**session.body(update, number), "$db": db.name}))
        assert [router.receive().get("nModified") for router in routers] == [1, 1]
    assert sum(session.balances()) == 20


def test_a_delayed_write_does_not_run_after_a_later_one(session):
    assert session.retryable(session.increment(0), number=2)["nModified"] == 1
    for router in range(2):
        late = session.retryable(session.increment(0), number=1, router=router)
        assert late.get("writeErrors", [late])[0]["code"] == 225, late
    assert session.balances() == [1, 0, 0]


@pytest.mark.parametrize("query", [{"_id": 1}, {"n": 0}])
@pytest.mark.parametrize("made", [shard, lambda collection: collection])
def test_no_match_in_a_missing_collection_is_final(cluster, db, query, made):
    updates = [{"q": query, "u": {"$inc": {"n": 1}}}] * 300
    command = {"update": "late", "updates": updates, "lsid": new_session(), "txnNumber": Int64(1)}
    with Connection(cluster.ports[0]) as first, Connection(cluster.ports[1]) as second:
        assert first.command(db.name, command)["n"] == 0
        assert db.list_collection_names() == []
        made(db.late).insert_one({"_id": 1, "n": 0})
        assert second.command(db.name, command)["n"] == 0
    assert db.late.find_one() == {"_id": 1, "n": 0}


def before_a_deadline(db, routers, is_early, send_first):
    """Calls `send_first` with a new session, and a `let` that can be evaluated only until a deadline if `is_early`, or else only after it.
    Once that has passed, gives the session and what the call returned. A machine that is too slow for one deadline is given a later one."""
    for margin_s in (1, 4, 16, 64):
        session = Session(shard(db[f"accounts{margin_s}"]), routers)
        deadline = time.time() + margin_s
        is_in_time = {"$lt" if is_early else "$gte": ["$$NOW", DatetimeMS(int(1000 * deadline))]}
        let = {"site": 7, "step": {"$toInt": {"$divide": [1, {"$cond": [is_in_time, 1, 0]}]}}}
        sent = send_first(session, let)
        if time.time() < deadline - 0.2:
            break
    time.sleep(max(0, deadline + 0.2 - time.time()))
    return session, sent


def answer(reply):
    return {name: value for name, value in reply.items() if name not in ("$clusterTime", "operationTime")}


@pytest.mark.parametrize("is_early", [True, False])
def test_copies_agree_though_only_one_can_evaluate_its_let(db, routers, is_early):
    def stored():
        return [(name, it) for name in sorted(db.list_collection_names()) for it in db[name].find(sort=[("_id", 1)])]

    def send_first(session, let):
        name, add = session.collection.name, [{"$set": {"n": {"$add": ["$n", "$$step"]}}}]
        is_timed = {"$expr": {"$gt": ["$$step", 0]}}
        filters = [{"_id": key} for key in session.keys] + [{"_id": session.keys[1], **is_timed}, is_timed]
        commands = [{"update": name, "updates": [{"q": it, "u": add}]} for it in filters] + [
            {"update": name, "updates": [{"q": it, "u": add} for it in filters], "ordered": False},
            {"update": name, "updates": [{"q": {"_id": "new"}, "u": add, "upsert": True}]},
            {"findAndModify": name, "query": filters[3], "update": add, "fields": {"n": 1, "site": "$$site"}},
            {"delete": name, "deletes": [{"q": filters[3], "limit": 1}]},
            {"update": "missing", "updates": [{"q": {}, "u": add}]},
            {"update": f"made_for_{name}", "updates": [{"q": {}, "u": add, "upsert": True}]},
        ]
        sent = []
        for command in commands:
            body, before = {**command, "let": let, "lsid": new_session(), "txnNumber": Int64(1)}, stored()
            sent.append((body, routers[0].command(db.name, body), stored() != before))
        return sent

    _, sent = before_a_deadline(db, routers, is_early, send_first)
    after = stored()
    for body, first, has_changed in sent:
        assert (first["ok"] == 1 and "writeErrors" not in first) == is_early, first
        assert has_changed == (is_early and "missing" not in body.values())
        assert answer(routers[1].command(db.name, body)) == answer(first) and stored() == after, body


@pytest.mark.parametrize("is_early", [True, False])
def test_so_do_the_copies_of_a_bulk_write(db, routers, is_early):
    def send_first(session, let):
        add = [{"$set": {"n": {"$add": ["$n", "$$step"]}}}]
        ops = [{"insert": 0, "document": {"_id": "new"}}, *({"update": 0, "filter": {"_id": key}, "updateMods": add} for key in session.keys)]
        body = session.body({"bulkWrite": 1, "ops": ops, "nsInfo": [{"ns": session.collection.full_name}], "let": let}, 1)
        return body, routers[0].command("admin", body)

    session, (body, first) = before_a_deadline(db, routers, is_early, send_first)
    assert answer(routers[1].command("admin", body)) == answer(first) and first["nModified"] == 3 * is_early
    assert session.balances() == [int(is_early)] * 3


def test_a_retry_that_cannot_project_its_document_does_not_deny_the_write(db, routers):
    def send_first(session, let):
        command = {"findAndModify": session.collection.name, "query": {"_id": session.keys[0]}, "update": {"$inc": {"n": 1}}}
        command |= {"fields": {"_id": 0, "step": "$$step"}, "let": let}
        return command, session.retryable(command)

    session, (command, first) = before_a_deadline(db, routers, True, send_first)
    retry = session.retryable(command)
    assert first["value"] == {"step": 1}
    assert retry["codeName"] == "OutcomeUnknown" and "has been applied" in retry["errmsg"], retry
    assert session.balances() == [1, 0, 0]
