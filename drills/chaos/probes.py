"""Measures when each group serves, through each router, on documents that no transaction ever holds."""

import contextlib
import time
from collections.abc import Callable

import pymongo
from pymongo.database import Database
from pymongo.errors import PyMongoError

from . import schema
from .record import Probe


def probe(result: Probe, database: Database, key: int, running: Callable[[], bool]) -> None:
    while running():
        with contextlib.suppress(PyMongoError), pymongo.timeout(2):
            database.probes.update_one(schema.by_shard_key(key), {"$inc": {"count": 1}}, upsert=True)
            database.probes.find_one(schema.by_shard_key(key))
            result.acknowledged.append(time.monotonic())
        time.sleep(0.1)


def choose_keys(database: Database, routers: list[str]) -> dict[tuple[str, str], int]:
    """A key of its own for each group and router."""
    keys_by_group: dict[str, list[int]] = {}
    for key, group in enumerate(schema.locate(database, "probes", range(1000))):
        keys_by_group.setdefault(group, []).append(key)
    return {(group, router): keys.pop() for group, keys in keys_by_group.items() for router in routers}
