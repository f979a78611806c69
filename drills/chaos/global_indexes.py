"""What `--global-indexes` adds: queries that such an index narrows, and inserts that must post to one.

Every secondary index is global in such a run, so the usual clients' reads and writes go through them too.
"""

import contextlib
import itertools
import random
import time
from collections.abc import Callable, Iterator

import pymongo
from pymongo.client_session import ClientSession
from pymongo.collection import Collection
from pymongo.database import Database
from pymongo.errors import PyMongoError

from . import schema
from .faults import GROUP, Kind
from .record import Insert, Operation
from .schedule import Blow
from .workload import Client

SETTINGS = {"global_indexes_from_groups": 2}
PLAIN_SCAN = [("_id", 1)]
# Longer than any insert may take.
INSERT_TIMEOUT_S = 4


def create(database: Database) -> None:
    """They are pinned, or the busy one would be withdrawn."""
    database.lists.create_index(schema.STEADY_INDEX, **{"global": True})
    database.probes.create_index("serial", **{"global": True})
    _pin(database, schema.BAY_INDEX, True)


def with_lone_faults(rounds: Iterator[list[Blow]], seed: int, kinds: list[Kind], groups: list[str]) -> Iterator[list]:
    """Follows each round with a fault on one group alone, since an insert needs one of two keepers."""
    draw, kinds = random.Random(f"{seed}/lone"), [kind for kind in kinds if kind.target == GROUP]
    for blows in rounds:
        yield blows
        if kinds:
            yield [(draw.choice(kinds), draw.choice([group for group in groups if group != "catalog"]), None)]


def keep_inserting(database: Database, group: str, router: str, key: int, running: Callable[[], bool]) -> list[Insert]:
    """Every document goes to `group`, and each has a new value, and so other keepers."""
    inserts = []
    for serial in itertools.takewhile(lambda _: running(), itertools.count()):
        inserts.append(insert := Insert(group, router, time.monotonic()))
        with contextlib.suppress(PyMongoError), pymongo.timeout(INSERT_TIMEOUT_S):
            database.probes.insert_one({"key": key, "serial": f"{key}/{serial}"})
            insert.acknowledged = True
        insert.end = time.monotonic()
        time.sleep(0.1)
    return inserts


class GlobalClient(Client):
    def weights(self) -> dict[Callable[[], None], float]:
        return {**super().weights(), self.compare_with_scan: 14, self.rebuild_index: 0.02}

    def compare_with_scan(self) -> None:
        """A query by index and then a plain scan, at one snapshot. In a transaction they follow its own writes."""
        lists, key = self._lists(), abs(self._key())
        if self._chance(0.3):
            with self._transaction("comparison") as operation:
                self._append(operation, lists, key, self.session)
                self._compare(operation, lists, key, self.session)
            return
        with (
            self.driver.start_session(snapshot=True) as session,
            self._operation("comparison", None, lists) as operation,
        ):
            # The scan names the time that the query chose, so only the query is fresh.
            operation.first_read_steps = 0
            query = self._compare(operation, lists, key, session)
            if self._chance(0.1):
                plan = lists.database.command("explain", {"find": lists.name, **query}, verbosity="queryPlanner")
                operation.narrowed = "globalIndex" in plan["queryPlanner"]["winningPlan"]

    def rebuild_index(self) -> None:
        """Retires a generation and fills another, under whatever fault is in force."""
        database, index = self.driver[schema.DATABASE], self.random.choice([schema.STEADY_INDEX, schema.BAY_INDEX])
        for is_global in (False, True):
            with contextlib.suppress(PyMongoError), pymongo.timeout(5):
                _pin(database, index, is_global)

    def _compare(self, operation: Operation, lists: Collection, key: int, session: ClientSession) -> dict:
        """Returns the query, as fields of a `find`."""
        bays = [key // schema.KEYS_PER_BAY + more for more in range(self.random.choice([1, 1, 1, 2]))]
        match = {"bay": bays[0] if len(bays) == 1 else {"$in": bays}}
        way = self.random.choice(["list", "count", "key", "length"])
        query = {"filter": match, "hint": dict(schema.STEADY_INDEX)}
        if way in ("key", "length"):
            query = {"filter": match, "sort": {way: self.random.choice([1, -1])}, "limit": self.random.randint(1, 4)}
        operation.options += f" {query}"
        if way == "count":
            answer = lists.count_documents(match, hint=schema.STEADY_INDEX, session=session)
        else:
            answer = list(lists.find(**query, session=session))
            schema.note_read(operation, _keys_of(bays), answer, complete="limit" not in query)
            if not operation.in_transaction:
                operation.first_read_steps = len(operation.steps)
        self._dawdle()
        keys = _keys_of(bays)
        scanned = list(lists.find({"_id": {"$gte": keys.start, "$lt": keys.stop}}, hint=PLAIN_SCAN, session=session))
        schema.note_read(operation, keys, scanned)
        if not agrees(answer, scanned, query):
            operation.disagreements.append([query, _brief(answer), _brief(scanned)])
        return query

    def _find_bay(self, operation: Operation, lists: Collection, key: int, session: ClientSession | None) -> None:
        if self._chance(0.5):
            return super()._find_bay(operation, lists, key, session)
        bay = abs(key) // schema.KEYS_PER_BAY
        documents = list(lists.find({"bay": bay}, hint=schema.STEADY_INDEX, session=session))
        return schema.note_read(operation, schema.keys_of(bay), documents)


def agrees(answer: int | list[dict], scanned: list[dict], query: dict) -> bool:
    """Whether `answer` is a count, or a result of `query`, that the scanned documents allow. Ties may go either way."""
    if isinstance(answer, int):
        return answer == len(scanned)
    ((field, direction),) = query.get("sort", {"bay": 0}).items()
    best = sorted(direction * document[field] for document in scanned)[: query.get("limit")]
    is_distinct = len({document["_id"] for document in answer}) == len(answer)
    in_order = [direction * document[field] for document in answer] == best
    return is_distinct and in_order and all(document in scanned for document in answer)


def _keys_of(bays: list[int]) -> range:
    return range(schema.keys_of(bays[0]).start, schema.keys_of(bays[-1]).stop)


def _brief(answer: int | list[dict]) -> int | list:
    return answer if isinstance(answer, int) else [[document["_id"], document["length"]] for document in answer]


def _pin(database: Database, index: list, is_global: bool) -> None:
    database.command("collMod", "lists", index={"keyPattern": dict(index), "global": is_global})
