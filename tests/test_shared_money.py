"""Increments share a document with decimals, under a validator and through findOneAndUpdate, and no answer shows it."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from typing import Any

import pytest
from bson import Decimal128
from harness import Cluster
from pymongo import MongoClient, ReturnDocument
from pymongo.client_session import ClientSession
from pymongo.collection import Collection
from pymongo.database import Database
from pymongo.errors import WriteError
from test_shared_counters import shared_increments

pytestmark = pytest.mark.waybill_only

INVALID = 121
ACCOUNT = {"_id": "account"}
Begin = Callable[[], ClientSession]


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Every test counts what the nodes do."""
    with Cluster.running(groups=1) as running:
        yield running


@pytest.fixture
def client(cluster: Cluster) -> Iterator[MongoClient]:
    with MongoClient(cluster.uri) as connected:
        yield connected


@pytest.fixture
def collection(db: Database) -> Collection:
    return db.accounts


@pytest.fixture
def begin(client: MongoClient, collection: Collection) -> Iterator[Begin]:
    """Starts a transaction whose snapshot is fixed, so that a later write gives it cause to share."""
    sessions = []

    def start() -> ClientSession:
        sessions.append(session := client.start_session())
        session.start_transaction()
        collection.find_one({"_id": "nothing"}, session=session)
        return session

    yield start
    for session in sessions:
        session.end_session()


def open_account(collection: Collection, begin: Begin, balance: Any, count: int, rule: dict | None = None) -> list[ClientSession]:
    collection.database.create_collection(collection.name, **({"validator": rule} if rule else {}))
    collection.insert_one(ACCOUNT | {"owner": "Ada", "balance": balance, "visits": 0})
    sessions = [begin() for _ in range(count)]
    collection.update_one(ACCOUNT, {"$inc": {"visits": 1}})
    return sessions


def add(collection: Collection, amount: Any, session: ClientSession | None = None, **guard: Any) -> int | str:
    try:
        return collection.update_one(ACCOUNT | guard, {"$inc": {"balance": amount}}, session=session).modified_count
    except WriteError as error:
        assert error.code == INVALID
        return "invalid"


def balance(collection: Collection) -> Any:
    [account] = collection.find(ACCOUNT)
    return account["balance"]


def after_commit_of(first: ClientSession, work: Callable[[], Any]) -> Any:
    """The work is given time to be answered early, as it would be if it shared."""
    with ThreadPoolExecutor() as pool:
        result = pool.submit(work)
        with pytest.raises(TimeoutError):
            result.result(0.05)
        first.commit_transaction()
        return result.result()


def test_decimals_share_down_to_the_last_cent(cluster: Cluster, collection: Collection, begin: Begin) -> None:
    def pay(amount: str, session: ClientSession) -> int | str:
        return add(collection, Decimal128(f"-{amount}"), session, balance={"$gte": Decimal128(amount)})

    before, (first, second, third) = shared_increments(cluster), open_account(collection, begin, Decimal128("1.00"), 3)
    assert [pay("0.7", first), pay("0.295", second)] == [1, 1]
    assert shared_increments(cluster) == before + 2
    second.commit_transaction()
    assert after_commit_of(first, lambda: pay("0.01", third)) == 0
    assert balance(collection).to_decimal().as_tuple() == Decimal("0.005").as_tuple()


@pytest.mark.parametrize(
    ("rule", "start", "amount"),
    [
        ({"balance": {"$gte": 0}}, 10, -4),
        ({"$jsonSchema": {"properties": {"balance": {"bsonType": "decimal", "maximum": 1}}}}, Decimal128("0"), Decimal128("0.4")),
        ({"balance": {"$type": "int"}}, 0, 2**30 - 1),
    ],
)
def test_increments_share_while_every_outcome_is_valid(
    cluster: Cluster, collection: Collection, begin: Begin, rule: dict, start: Any, amount: Any
) -> None:
    before, (first, second, third) = shared_increments(cluster), open_account(collection, begin, start, 3, rule)
    assert [add(collection, amount, first), add(collection, amount, second)] == [1, 1]
    assert shared_increments(cluster) == before + 2
    second.commit_transaction()
    assert after_commit_of(first, lambda: add(collection, amount, third)) == "invalid"
    assert collection.count_documents(rule) == 1


def test_no_sum_falls_into_a_gap_in_the_rule(collection: Collection, begin: Begin) -> None:
    first, second, third = open_account(collection, begin, 0, 3, {"balance": {"$ne": 3}})
    assert add(collection, 1, first) == 1
    assert after_commit_of(first, lambda: add(collection, 4, second)) == 1
    assert after_commit_of(second, lambda: add(collection, -2, third)) == "invalid"


@pytest.mark.parametrize("bypasses", [False, True])
def test_no_other_write_makes_a_shared_increment_invalid(collection: Collection, begin: Begin, bypasses: bool) -> None:
    first, second = open_account(collection, begin, 10, 2, {"balance": {"$gte": 0}})
    assert add(collection, -6, first) == 1
    if bypasses:
        take = {"$inc": {"balance": -6}}
        after_commit_of(first, lambda: collection.update_one(ACCOUNT, take, bypass_document_validation=True, session=second))
        second.commit_transaction()
    else:
        assert after_commit_of(first, lambda: add(collection, -6)) == "invalid"
    assert balance(collection) == (-2 if bypasses else 4)


def test_find_one_and_update_shares_unless_it_shows_what_changes(cluster: Cluster, collection: Collection, begin: Begin) -> None:
    def take(session: ClientSession, shown: list[str] | None) -> Any:
        change = {"$inc": {"balance": -1}}
        return collection.find_one_and_update(ACCOUNT, change, shown, return_document=ReturnDocument.AFTER, session=session)

    before, sessions = shared_increments(cluster), open_account(collection, begin, 10, 4)
    assert [take(session, ["owner"]) for session in sessions[:2]] == [ACCOUNT | {"owner": "Ada"}] * 2
    assert shared_increments(cluster) == before + 2
    sessions[0].commit_transaction()
    assert after_commit_of(sessions[1], lambda: take(sessions[2], ["balance"])) == ACCOUNT | {"balance": 7}
    assert after_commit_of(sessions[2], lambda: take(sessions[3], None))["balance"] == 6


def test_a_field_that_was_shown_stays_until_the_commit(collection: Collection, begin: Begin) -> None:
    first, second = open_account(collection, begin, 10, 2)
    assert collection.find_one_and_update(ACCOUNT, {"$inc": {"balance": 1}}, ["owner"], session=first)["owner"] == "Ada"
    after_commit_of(first, lambda: collection.update_one(ACCOUNT, {"$set": {"owner": "Bo"}}))
    # Its snapshot has the old owner, so it must move that, and not share.
    assert collection.find_one_and_update(ACCOUNT, {"$inc": {"balance": 1}}, ["owner"], session=second)["owner"] == "Bo"
    assert collection.find_one(ACCOUNT, session=second) == ACCOUNT | {"owner": "Bo", "balance": 12, "visits": 1}
