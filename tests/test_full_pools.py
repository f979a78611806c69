"""Commands that wait for a lock must leave their driver a connection for the holder."""

import time
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest

pytestmark = pytest.mark.waybill_only

POOL, BOOKINGS = 10, 60
DOCK, ONE_MORE = {"_id": "north"}, {"$inc": {"booked": 1}}


def increment(docks, session):
    docks.find_one_and_update(DOCK, ONE_MORE, session=session)
    time.sleep(0.002)


def read_and_write(docks, session):
    booked = docks.find_one(DOCK, session=session)["booked"]
    time.sleep(0.002)
    docks.update_one(DOCK, {"$set": {"booked": booked + 1}}, session=session)


@pytest.fixture
def docks(uri, db):
    db.docks.insert_one({**DOCK, "booked": 0})
    with pymongo.MongoClient(uri, maxPoolSize=POOL) as small:
        yield small[db.name].docks


@pytest.mark.parametrize("book", [increment, read_and_write])
def test_more_transactions_than_connections_all_commit(docks, book):
    def run(_):
        with docks.database.client.start_session() as session:
            session.with_transaction(lambda session: book(docks, session))

    with ThreadPoolExecutor(BOOKINGS) as threads:
        list(threads.map(run, range(BOOKINGS)))
    assert docks.find_one()["booked"] == BOOKINGS


def test_plain_writes_that_fill_the_pool_are_each_applied_once_and_their_holder_commits(docks):
    writes = []

    def hold(session):
        increment(docks, session)
        if not writes:
            writes.extend(threads.submit(docks.find_one_and_update, DOCK, ONE_MORE) for _ in range(BOOKINGS))
            time.sleep(0.3)

    began = time.monotonic()
    with ThreadPoolExecutor(BOOKINGS) as threads, docks.database.client.start_session() as session:
        session.with_transaction(hold)
    assert time.monotonic() - began < 60, "the writes waited for the transaction to expire"
    assert len({write.result()["booked"] for write in writes}) == BOOKINGS
    assert docks.find_one()["booked"] == BOOKINGS + 1
