"""One client: it draws operations from its seed, runs them through pymongo and records what came back."""

import contextlib
import itertools
import os
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Executor

import pymongo
from pymongo import ReadPreference, ReturnDocument, UpdateOne, WriteConcern
from pymongo.client_session import ClientSession
from pymongo.collection import Collection
from pymongo.errors import OperationFailure, PyMongoError, WriteConcernError
from pymongo.read_concern import ReadConcern

from . import schema
from .connections import Connections, deliver_again
from .record import APPEND, FAILED, OK, READ, Operation

# Traffic moves on to new keys at this pace, which keeps lists short while clients still collide.
KEYS_PER_SECOND = 50
BUSY_KEYS = 48
# Impatient clients keep the load up while a group is down; `None` is a driver's default.
TIMEOUTS_S = [0.25] * 10 + [1] * 6 + [3] * 3 + [None]
WRITE_CONCERNS = [WriteConcern(), WriteConcern(w=1), WriteConcern(w=1, j=False), WriteConcern(w="majority")]
READ_CONCERNS = [None, "local", "available", "majority", "linearizable"]
READ_PREFERENCES = [ReadPreference.PRIMARY, ReadPreference.SECONDARY_PREFERRED, ReadPreference.NEAREST]
UNSATISFIABLE_WRITE_CONCERN = 100


class Client:
    timeouts_s = TIMEOUTS_S

    def __init__(self, number: int, seed: int, connections: Connections, helpers: Executor, began: float):
        self.operations: list[Operation] = []
        self.random = random.Random(f"{seed}/client/{number}")
        self.connections = connections
        self.ports = list(connections.by_port)
        self.helpers = helpers
        self.began = began
        self.elements = itertools.count(number * 10_000_000)
        self.session_names = (f"{number}.{count}" for count in itertools.count())
        self.driver = connections.any_router
        self.session = self.driver.start_session()
        self.session_name = next(self.session_names)
        self.to_deliver_later: list[tuple[Operation, dict]] = []

    def step(self) -> None:
        weights = self.weights()
        self.random.choices(list(weights), list(weights.values()))[0]()

    def weights(self) -> dict[Callable[[], None], int]:
        return {
            self.transaction: 28,
            self.write: 22,
            self.read_one: 16,
            self.read_many: 10,
            self.snapshot_session: 3,
            self.batch: 3,
            self.unacknowledged_write: 1,
            self.write_to_all_three: 1,
            self.book_berth: 3,
            self.move_pallet: 4,
            self.move_stock: 6,
            self.change_shift: 6,
            self.census: 4,
            self.hop: 9,
            self.deliver_late: 1,
        }

    def hop(self) -> None:
        """Carries the causal session on through another driver, or now and then starts a new one."""
        previous = self.session
        self.driver = self.random.choice(self.connections.all)
        self.session = self.driver.start_session()
        if self._chance(0.05):
            self.session_name = next(self.session_names)
        else:
            if previous.cluster_time:
                self.session.advance_cluster_time(previous.cluster_time)
            if previous.operation_time:
                self.session.advance_operation_time(previous.operation_time)
        previous.end_session()

    def transaction(self) -> None:
        lists, session = self.driver[schema.DATABASE].lists, self.session
        write_share = self.random.choice([0, 0.5, 0.5, 0.7, 1])
        with self._transaction("transaction") as operation:
            for _ in range(self.random.randint(2, 5)):
                key = self.random.choice(operation.steps)[1] if operation.steps and self._chance(0.2) else self._key()
                if not self._chance(write_share):
                    self.random.choice([self._find_one] * 4 + [self._find_bay])(operation, lists, key, session)
                else:
                    self.random.choice([self._append] * 3 + [self._rewrite])(operation, lists, key, session)

    def write(self) -> None:
        session = self._maybe_session()
        lists = self._lists(write_concern=self.random.choice(WRITE_CONCERNS))
        with self._operation("write", session, lists) as operation:
            if self.ports and self._chance(0.05):
                self.connections.tap.on_send = lambda command: self._deliver_now(operation, command)
            self._append(operation, lists, self._key(), session)
        self._follow_up(operation)

    def batch(self) -> None:
        """Several documents in one command. It is not atomic, so each statement is an operation of its own."""
        appends = [(key, next(self.elements)) for key in {abs(self._key()) for _ in range(4)}]
        lists = self._lists()
        with self._operation("batch", None, lists) as whole:
            if self._chance(0.5):
                updates = [UpdateOne(schema.by_shard_key(k), schema.appending(k, e), upsert=True) for k, e in appends]
                lists.bulk_write(updates, ordered=self._chance(0.5))
                all_applied = True
            else:
                whole.kind, element = "update_many", next(self.elements)
                appends = [(key, element) for key, _ in appends]
                query = {"_id": {"$in": [key for key, _ in appends]}}
                result = lists.update_many(query, {"$push": {"list": element}, "$inc": {"length": 1}})
                all_applied = result.matched_count == len(appends)
        self.operations.pop()
        for key, element in appends:
            statement = Operation(whole.kind, whole.start, whole.end, steps=[[APPEND, key, element]], id=whole.id)
            statement.wrote = statement.conditional = True
            statement.driver, statement.ports, statement.error = whole.driver, whole.ports, whole.error
            if whole.outcome == OK and all_applied:
                statement.outcome = OK
            self.operations.append(statement)

    def unacknowledged_write(self) -> None:
        key, element = abs(self._key()), next(self.elements)
        operation = Operation("write w:0", time.monotonic(), time.monotonic(), steps=[[APPEND, key, element]])
        self.operations.append(operation)
        lists = self._lists(write_concern=WriteConcern(w=0))
        with contextlib.suppress(PyMongoError), pymongo.timeout(1):
            lists.update_one(schema.by_shard_key(key), schema.appending(key, element), upsert=True)

    def write_to_all_three(self) -> None:
        """The write concern is refused and the write stands, so the refusal is an acknowledgement."""
        key, element = abs(self._key()), next(self.elements)
        lists = self._lists(write_concern=WriteConcern(w=3))
        with self._operation("write w:3", None, lists) as operation:
            operation.steps.append([APPEND, key, element])
            try:
                lists.update_one(schema.by_shard_key(key), schema.appending(key, element), upsert=True)
            except WriteConcernError as error:
                if error.code != UNSATISFIABLE_WRITE_CONCERN:
                    raise

    def read_one(self) -> None:
        session = self._maybe_session()
        # MongoDB refuses the other two levels in a causal session.
        level = self.random.choice([None, "local", "majority"] if session else READ_CONCERNS)
        lists = self._lists(read_concern=ReadConcern(level), read_preference=self.random.choice(READ_PREFERENCES))
        with self._operation("read", session, lists) as operation:
            self._find_one(operation, lists, self._key(), session)

    def read_many(self) -> None:
        session = self._maybe_session()
        lists = self._lists(read_preference=self.random.choice(READ_PREFERENCES))
        with self._operation("cursor", session, lists) as operation:
            self._find_bay(operation, lists, self._key(), session)

    def snapshot_session(self) -> None:
        lists = self._lists()
        with self.driver.start_session(snapshot=True) as session, self._operation("snapshot", None, lists) as operation:
            for _ in range(self.random.randint(2, 5)):
                self.random.choice([self._find_one, self._find_bay])(operation, lists, self._key(), session)
                operation.first_read_steps = operation.first_read_steps or len(operation.steps)
                self._dawdle()

    def move_pallet(self) -> None:
        pallets, pallet = self.driver[schema.DATABASE].pallets, self.random.randrange(schema.PALLETS)
        with self._transaction("move") as operation:
            operation.wrote = True
            if pallets.find_one_and_delete({"pallet": pallet}, session=self.session):
                pallets.insert_one(schema.pallet_at(pallet, self.random.randrange(schema.SITES)), session=self.session)
            else:
                operation.defects.append(f"pallet {pallet} was at no site")

    def move_stock(self) -> None:
        database, session = self.driver[schema.DATABASE], self.session
        (source, target), amount = self.random.sample(range(schema.STOCKS), 2), self.random.randint(1, 6)
        with self._transaction("transfer") as operation:
            operation.wrote = True
            enough = {**schema.by_shard_key(source), "count": {"$gte": amount}}
            if database.stock.update_one(enough, {"$inc": {"count": -amount}}, session=session).matched_count:
                database.stock.update_one(schema.by_shard_key(target), {"$inc": {"count": amount}}, session=session)
                operation.transfer = [source, target, amount]
            if self._chance(0.2):
                operation.stock = schema.count_stock(database, session=session)
            if self._chance(0.3):
                self._append(operation, database.lists, self._key(), session)

    def change_shift(self) -> None:
        """A pair that was ever both off duty stays so, for the audit to find."""
        rota, session = self.driver[schema.DATABASE].rota, self.session
        driver, counts_first = self.random.randrange(schema.DRIVERS), self._chance(0.5)

        def force_conflict() -> None:
            rota.update_one(schema.by_shard_key(schema.ROTA_COUNTER), {"$inc": {"changes": 1}}, session=session)

        with self._transaction("shift") as operation:
            operation.wrote = True
            if counts_first:
                force_conflict()
            if (rota.find_one(schema.by_shard_key(driver ^ 1), session=session) or {}).get("on_duty"):
                self._dawdle()
                rota.update_one(schema.by_shard_key(driver), {"$set": {"on_duty": self._chance(0.5)}}, session=session)
            if not counts_first:
                force_conflict()

    def book_berth(self) -> None:
        """Nothing but the unique index stops two bookings of one berth."""
        berths, berth = self.driver[schema.DATABASE].berths, {"key": self.random.randrange(schema.BERTHS)}
        session = self.session if self._chance(0.6) else None
        with self._transaction("booking") if session else self._operation("booking", None, berths) as operation:
            operation.wrote = True
            if self._chance(0.6):
                berths.delete_one(berth, session=session)
            if self._chance(0.6) or session:
                berths.insert_one({"_id": next(self.elements), **berth}, session=session)
                self._dawdle()

    def census(self) -> None:
        pallets = self.driver[schema.DATABASE].pallets
        query = self.random.choice([{}, {"pallet": {"$gte": 0}}])
        with self._operation("census", None, pallets) as operation:
            cursor = pallets.find(query, batch_size=self.random.choice([0, 7]))
            operation.pallets = [document["pallet"] for document in cursor]
            operation.stock = schema.count_stock(pallets.database, batch_size=self.random.choice([0, 2]))
            operation.berths = schema.read_berths(pallets.database)

    def deliver_late(self) -> None:
        """Repeats a command from long ago, perhaps from before a failover or from before its ID was called aborted."""
        if self.to_deliver_later:
            self._deliver_now(*self.to_deliver_later.pop(self.random.randrange(len(self.to_deliver_later))))

    # Statements, inside a transaction or not.

    def _find_one(self, operation: Operation, lists: Collection, key: int, session: ClientSession | None) -> None:
        lists = schema.home_of(key, lists)
        document = lists.find_one(self.random.choice([schema.by_shard_key(key), {"_id": key}]), session=session)
        schema.note_read(operation, [key], [document] if document else [])

    def _find_bay(self, operation: Operation, lists: Collection, key: int, session: ClientSession | None) -> None:
        bay = abs(key) // schema.KEYS_PER_BAY
        keys, batch_size = schema.keys_of(bay), self.random.choice([2, 3, 100])
        way = self.random.choice(["index", "index", "range", "aggregate"])
        operation.options += f" {way}/{batch_size}"
        documents, complete = [], False
        try:
            if way == "aggregate":
                cursor = lists.aggregate([{"$match": {"bay": bay}}], batchSize=batch_size, session=session)
            elif way == "index":
                cursor = lists.find({"bay": bay}, hint=schema.BAY_INDEX, batch_size=batch_size, session=session)
            else:
                query = {"_id": {"$gte": keys.start, "$lt": keys.stop}}
                cursor = lists.find(query, sort=[("_id", 1)], batch_size=batch_size, session=session)
            for document in cursor:
                documents.append(document)
                if len(documents) == batch_size:
                    self._dawdle()
            complete = True
        finally:
            schema.note_read(operation, keys, documents, complete)

    def _append(self, operation: Operation, lists: Collection, key: int, session: ClientSession | None) -> None:
        lists = schema.home_of(key, lists)
        element, with_shard_key = next(self.elements), self._chance(0.7)
        query = schema.by_shard_key(key) if with_shard_key else {"_id": key}
        arguments = {"filter": query, "update": schema.appending(key, element), "upsert": with_shard_key}
        operation.steps.append([APPEND, key, element])
        operation.wrote = True
        operation.conditional = not (with_shard_key or operation.in_transaction)
        operation.options += "" if with_shard_key else " no-shard-key"
        if self._chance(0.5):
            result = lists.update_one(**arguments, session=session)
            reply, document = result.raw_result["n"], None
        else:
            document = lists.find_one_and_update(**arguments, return_document=ReturnDocument.AFTER, session=session)
            reply = document and document.get("list")
        if not operation.in_transaction:
            operation.replies.append(reply)
        if not reply:
            operation.steps[-1] = [READ, key, []]
        elif document:
            schema.note_read(operation, [key], [document])

    def _rewrite(self, operation: Operation, lists: Collection, key: int, session: ClientSession) -> None:
        """Appends by reading the list and writing all of it back, which only snapshot isolation makes safe."""
        lists = schema.home_of(key, lists)
        document = lists.find_one(schema.by_shard_key(key), session=session)
        schema.note_read(operation, [key], [document] if document else [])
        element = next(self.elements)
        operation.steps.append([APPEND, key, element])
        operation.wrote = True
        if document:
            replacement = schema.holding(key, [*document["list"], element])
            lists.replace_one(schema.by_shard_key(key), replacement, session=session)
        else:
            lists.insert_one(schema.holding(key, [element]), session=session)

    # Recording.

    @contextlib.contextmanager
    def _operation(self, kind: str, session: ClientSession | None, collection: Collection) -> Iterator[Operation]:
        operation = self._begin(kind, session)
        concerns = {**collection.write_concern.document, **collection.read_concern.document}
        operation.options = f"{concerns} {collection.read_preference.mongos_mode}"
        try:
            with pymongo.timeout(self.random.choice(self.timeouts_s)):
                yield operation
            operation.outcome = OK
        except PyMongoError as error:
            operation.error = describe(error)
        operation.end = time.monotonic()

    @contextlib.contextmanager
    def _transaction(self, kind: str) -> Iterator[Operation]:
        operation = self._begin(kind, self.session)
        operation.in_transaction = True
        read_concern = ReadConcern(self.random.choice([None, "local", "majority", "snapshot"]))
        self.session.start_transaction(read_concern, self.random.choice(WRITE_CONCERNS))
        try:
            with pymongo.timeout(self.random.choice(self.timeouts_s)):
                yield operation
        except PyMongoError as error:
            operation.error = describe(error)
        if operation.error or self._chance(0.04):
            operation.outcome = FAILED
            with contextlib.suppress(PyMongoError), pymongo.timeout(0.5):
                self.session.abort_transaction()
        else:
            self._commit(operation)
        operation.end = time.monotonic()
        self._follow_up(operation)

    def _commit(self, operation: Operation) -> None:
        if self.ports and self._chance(0.06):
            rival = self.random.choice([self._ask_now, self._deliver_now])
            self.connections.tap.on_send = lambda command: rival(operation, command)
        for _ in range(self.random.choice([1, 3])):
            try:
                # Hanging up in the middle of a commit leaves far more outcomes in doubt than faults alone do.
                hasty = self._chance(0.05)
                timeout_s = self.random.uniform(0.001, 0.01) if hasty else self.random.choice(self.timeouts_s)
                with pymongo.timeout(timeout_s):
                    self.session.commit_transaction()
                operation.outcome = OK
                return
            except PyMongoError as error:
                operation.error = describe(error)
                # An application takes any refusal without this label for a failure.
                if isinstance(error, OperationFailure) and not error.has_error_label("UnknownTransactionCommitResult"):
                    operation.outcome = FAILED
                    return

    def _begin(self, kind: str, session: ClientSession | None) -> Operation:
        operation = Operation(kind, time.monotonic(), session=self.session_name if session else None)
        operation.driver = f"{os.getpid()}.{id(self.driver)}"
        self.operations.append(operation)
        self.connections.tap.watch(operation)
        return operation

    # Second opinions, sought beside the client's own work.

    def _follow_up(self, operation: Operation) -> None:
        command = self.connections.tap.last_command
        self.connections.tap.watch(None)
        if not (self.ports and command):
            return
        in_doubt = operation.outcome not in (OK, FAILED)
        if self._chance(0.5 if in_doubt else 0.02):
            self._ask_now(operation, command)
        if "commitTransaction" in command or not operation.in_transaction:
            if self._chance(0.03):
                self._deliver_now(operation, command)
            if self._chance(0.3 if in_doubt else 0.02):
                self.to_deliver_later.append((operation, command))

    def _ask_now(self, operation: Operation, _command: dict) -> None:
        self.helpers.submit(self.connections.ask_status, operation, self.random.choice(self.ports), 2, "under load")

    def _deliver_now(self, operation: Operation, command: dict) -> None:
        self.helpers.submit(_deliver_and_note, operation, command, self.random.choice(self.ports))

    # Choices.

    def _key(self) -> int:
        newest = BUSY_KEYS + int((time.monotonic() - self.began) * KEYS_PER_SECOND)
        if self._chance(0.015):
            return -1 - max(0, newest // KEYS_PER_SECOND - self.random.choice([0, 0, 1, 10]))
        return self.random.randrange(newest) if self._chance(0.1) else newest - self.random.randrange(BUSY_KEYS)

    def _lists(self, **options) -> Collection:
        return self.driver[schema.DATABASE].get_collection("lists", **options)

    def _maybe_session(self) -> ClientSession | None:
        return self.session if self._chance(0.5) else None

    def _dawdle(self) -> None:
        """Lets other clients write, and now and then lets a fault strike, between the parts of one read."""
        time.sleep(0.5 if self._chance(0.005) else self.random.uniform(0, 0.01))

    def _chance(self, probability: float) -> bool:
        return self.random.random() < probability


def _deliver_and_note(operation: Operation, command: dict, port: int) -> None:
    reply = deliver_again(command, port)
    if not reply or "writeConcernError" in reply or reply.get("writeErrors"):
        return
    if "commitTransaction" not in command:
        if reply["ok"]:
            operation.replies.append((reply["value"] or {}).get("list") if "findAndModify" in command else reply["n"])
    elif operation.wrote and (reply["ok"] or "TransientTransactionError" in reply.get("errorLabels", [])):
        operation.answers.append([time.monotonic(), f"commit at {port}", "committed" if reply["ok"] else "aborted"])


def describe(error: PyMongoError) -> str:
    return f"{type(error).__name__} {getattr(error, 'code', '')}: {str(error)[:300]}"
