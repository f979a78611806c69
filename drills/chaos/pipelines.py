"""What `--pipelines` adds: joins, `$out`, and leases that race their own expiry."""

import contextlib
import datetime
from collections.abc import Callable

import pymongo
from pymongo.database import Database
from pymongo.errors import PyMongoError

from drills.launcher import wait_for

from . import schema
from .audit import PATIENCE_S
from .record import Operation, Record
from .workload import Client

# Decades from the present, so that no wrong clock excuses anything.
OVERDUE, RENEWED = datetime.datetime(1971, 1, 1), datetime.datetime(2100, 1, 1)


def create(database: Database) -> None:
    database.client.admin.command("shardCollection", f"{schema.DATABASE}.leases", key={"_id": "hashed"})
    database.leases.create_index("until", expireAfterSeconds=0)


def audit_leases(database: Database, record: Record) -> None:
    """Waits for the overdue ones to go, and notes the rest."""

    def have_expired() -> bool:
        with contextlib.suppress(PyMongoError), pymongo.timeout(PATIENCE_S):
            leases = list(database.leases.find())
            record.leases = [lease["_id"] for lease in leases]
            return all(lease["until"] == RENEWED for lease in leases)
        return False

    wait_for(have_expired, "the overdue leases to expire", PATIENCE_S)


class PipelineClient(Client):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.copy_name = f"copy{next(self.elements)}"
        self.acknowledged_copy: int | None = None
        self.unanswered_copies: set[int] = set()
        self.overdue: list[int] = []

    def weights(self) -> dict[Callable[[], None], float]:
        return {**super().weights(), self.join: 6, self.join_in_transaction: 2, self.copy_pallets: 0.5, self.lease: 6}

    def join(self) -> None:
        session, lists = self._maybe_session(), self._lists()
        with self._operation("join", session, lists) as operation:
            self._join(operation, abs(self._key()), session)

    def join_in_transaction(self) -> None:
        key = abs(self._key())
        with self._transaction("join") as operation:
            self._append(operation, self._lists(), key, self.session)
            self._join(operation, key, self.session)

    def copy_pallets(self) -> None:
        """Each client has a collection that it alone replaces, with every pallet and a number."""
        database, number = self.driver[schema.DATABASE], next(self.elements)
        with self._operation("$out", None, database.pallets):
            self.unanswered_copies.add(number)
            database.pallets.aggregate([{"$set": {"copy": number}}, {"$out": self.copy_name}])
            self.unanswered_copies.remove(number)
            self.acknowledged_copy = number
        with self._operation("read of $out", None, database.pallets) as operation:
            pallets = list(database[self.copy_name].find())
            numbers = {pallet["copy"] for pallet in pallets} or {None}
            # One that went unanswered may take effect at any time.
            if len(numbers) > 1 or not numbers <= {self.acknowledged_copy, *self.unanswered_copies}:
                operation.defects.append(f"$out {self.acknowledged_copy} was acknowledged, and {numbers} are there")
            operation.pallets = [pallet["pallet"] for pallet in pallets] or None

    def lease(self) -> None:
        """Takes a lease that is already overdue, and tries to renew an earlier one. Some are left to expire."""
        leases, number = self.driver[schema.DATABASE].leases, next(self.elements)
        with self._operation("lease", None, leases) as operation:
            leases.insert_one({"_id": number, "until": OVERDUE})
            earlier, self.overdue = self.overdue, [number]
            for lease in earlier if self._chance(0.8) else []:
                was_there = leases.update_one({"_id": lease}, {"$set": {"until": RENEWED}}).matched_count == 1
                operation.renewal = [lease, was_there]

    def _join(self, operation: Operation, key: int, session) -> None:
        """One list, with all those of its bay."""
        by_pipeline = {"let": {"bay": "$bay"}, "pipeline": [{"$match": {"$expr": {"$eq": ["$bay", "$$bay"]}}}]}
        how = self.random.choice([{"localField": "bay", "foreignField": "bay"}, by_pipeline])
        pipeline = [{"$match": schema.by_shard_key(key)}, {"$lookup": {"from": "lists", "as": "joined", **how}}]
        found = list(self._lists().aggregate(pipeline, session=session))
        joined = [document.pop("joined") for document in found]
        schema.note_read(operation, [key], found)
        for documents in joined:
            schema.note_read(operation, schema.keys_of(key // schema.KEYS_PER_BAY), documents)
