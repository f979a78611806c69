"""Probes of what applications do beyond single writes. Each errand needs the data of one group, and of no other."""

import contextlib
import time
from collections.abc import Callable

import pymongo
from pymongo.database import Database
from pymongo.errors import PyMongoError

from . import schema
from .record import Probe

DATABASE = "errands"
TRANSACTION = "a transaction"
KEYS_PER_ERRAND = 2


def _transact(database: Database, _group: str, keys: list[int]) -> None:
    with database.client.start_session() as session, session.start_transaction():
        for key in keys:
            database.jobs.find_one({"key": key}, session=session)
            database.jobs.update_one({"key": key}, {"$inc": {"count": 1}}, session=session)


def _use_list(database: Database, _group: str, keys: list[int]) -> None:
    database.jobs.update_many({"key": {"$in": keys}}, {"$inc": {"count": 1}})
    database.jobs.update_one({"key": {"$in": keys}}, {"$inc": {"count": 1}})
    database.jobs.delete_many({"key": {"$in": keys}, "count": -1})
    list(database.jobs.find({"key": {"$in": keys}}))


def _join(database: Database, _group: str, keys: list[int]) -> None:
    lookup = {"from": "jobs", "localField": "key", "foreignField": "key", "as": "same"}
    list(database.jobs.aggregate([{"$match": {"key": {"$in": keys}}}, {"$lookup": lookup}]))


def _read_view(database: Database, _group: str, keys: list[int]) -> None:
    database.counted.find_one({"key": keys[0]})


def _use_moved(database: Database, group: str, keys: list[int]) -> None:
    database[f"moved_to_{group}"].update_one({"_id": keys[0]}, {"$inc": {"count": 1}}, upsert=True)
    database[f"moved_to_{group}"].find_one({"_id": keys[0]})


KINDS = {
    TRANSACTION: _transact,
    "a list of keys": _use_list,
    "a join": _join,
    "a view": _read_view,
    "a collection that has moved": _use_moved,
}


def create(database: Database, routers: list[str]) -> dict[tuple[str, str, str], list[int]]:
    """Returns keys of its own for each group, router and kind."""
    admin, candidates, keys_by_group = database.client.admin, range(2000), {}
    admin.command("shardCollection", f"{DATABASE}.jobs", key={"key": "hashed"})
    database.create_collection("counted", viewOn="jobs", pipeline=[{"$match": {"count": {"$gte": 0}}}])
    for key, group in zip(candidates, schema.locate(database, "jobs", candidates), strict=True):
        keys_by_group.setdefault(group, []).append(key)
    groups = sorted(keys_by_group)
    for group, previous in zip(groups, [groups[-1], *groups], strict=False):
        database[f"moved_to_{group}"].insert_one({"_id": -1})
        for stop in previous, group:
            admin.command("moveCollection", f"{DATABASE}.moved_to_{group}", toShard=stop)
    chosen = {
        (group, router, kind): [keys.pop() for _ in range(KEYS_PER_ERRAND)]
        for group, keys in keys_by_group.items()
        for router in routers
        for kind in KINDS
    }
    database.jobs.insert_many({**schema.by_shard_key(key), "count": 0} for keys in chosen.values() for key in keys)
    return chosen


def run(result: Probe, database: Database, keys: list[int], running: Callable[[], bool]) -> None:
    while running():
        with contextlib.suppress(PyMongoError), pymongo.timeout(2):
            KINDS[result.errand](database, result.group, keys)
            result.acknowledged.append(time.monotonic())
        time.sleep(0.4)
