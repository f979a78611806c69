"""Two more kinds of client: one with the operations that reshaping puts at risk, and one that expects no error."""

import heapq
import time
from collections.abc import Callable

import pymongo
from pymongo import ReturnDocument
from pymongo.client_session import ClientSession
from pymongo.errors import PyMongoError

from .. import schema
from ..connections import deliver_again
from ..record import APPEND, FAILED, OK, READ, Operation
from ..workload import Client, describe

REPEAT_AFTER_S = [0.3, 2, 8, 40]
# IncompleteTransactionHistory and TransactionTooOld: the receipt has gone.
FORGOTTEN = (217, 225)


class ReshapingClient(Client):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.repeats: list[tuple[float, int, Operation, dict]] = []

    def step(self) -> None:
        while self.repeats and self.repeats[0][0] < time.monotonic():
            *_, operation, command = heapq.heappop(self.repeats)
            self.helpers.submit(_repeat, operation, command, self.random.choice(self.ports))
        super().step()

    def weights(self) -> dict[Callable[[], None], int]:
        return {
            **super().weights(),
            self.roam: 6,
            self.roam_in_transaction: 5,
            self.look_up: 10,
            self.redirect_pallet: 2,
            self.read_by_late_index: 3,
            self.last_write_of_a_session: 10,
        }

    def roam(self) -> None:
        session = self._maybe_session()
        with self._operation("roam", session, self._lists()) as operation:
            self._roam(operation, session)
        self._follow_up(operation)

    def roam_in_transaction(self) -> None:
        with self._transaction("roam in transaction") as operation:
            self._mixed_statements(operation, self.session)

    def look_up(self) -> None:
        """Reads, without its shard key, a document that always exists and is always on the move."""
        session = self._maybe_session()
        with self._operation("lookup", session, self._lists()) as operation:
            if self._chance(0.7):
                self._find_roaming(operation, session)
            else:
                query = {"pallet": self.random.randrange(schema.PALLETS)}
                if not self.driver[schema.DATABASE].pallets.find_one(query, session=session):
                    operation.missed.append(query)

    def redirect_pallet(self) -> None:
        pallets, query = self.driver[schema.DATABASE].pallets, {"pallet": self.random.randrange(schema.PALLETS)}
        with self._operation("redirect", None, pallets) as operation:
            if not pallets.update_one(query, {"$set": {"site": self.random.randrange(schema.SITES)}}).matched_count:
                operation.missed.append(query)

    def read_by_late_index(self) -> None:
        """The index is built and dropped under load. While a hint may name it, it must be whole."""
        lists, keys = self._lists(), schema.keys_of(abs(self._key()) // schema.KEYS_PER_BAY)
        with self._operation("late index", None, lists) as operation:
            query = {"key": {"$gte": keys.start, "$lt": keys.stop}}
            schema.note_read(operation, keys, list(lists.find(query, hint=schema.LATE_INDEX)))

    def last_write_of_a_session(self) -> None:
        """No higher number ever fences its copies, so only its receipt does, wherever the document has gone since."""
        with self.driver.start_session() as session:
            with self._operation("last write", None, self._lists()) as operation:
                if self._chance(0.3):
                    self.connections.tap.on_send = lambda command: self._deliver_now(operation, command)
                self.random.choice([self._roam, self._post, self._post, self._append_anywhere])(operation, session)
            # No public call keeps a session's ID from being used again.
            session._server_session.mark_dirty()
        if command := self.connections.tap.last_command:
            for delay_s in self.random.sample(REPEAT_AFTER_S, 2):
                heapq.heappush(self.repeats, (time.monotonic() + delay_s, next(self.elements), operation, command))
        self.connections.tap.watch(None)

    # Statements.

    def _mixed_statements(self, operation: Operation, session: ClientSession) -> None:
        for _ in range(self.random.randint(2, 4)):
            self.random.choice([self._roam, self._find_roaming, self._append_anywhere])(operation, session)

    def _append_anywhere(self, operation: Operation, session: ClientSession | None) -> None:
        self._append(operation, self._lists(), self._key(), session)

    def _roam(self, operation: Operation, session: ClientSession | None) -> None:
        """Appends to a list and changes its shard key, in one statement."""
        roaming, key = self.driver[schema.DATABASE].roaming, self.random.choice(schema.ROAMING_KEYS)
        element, site = next(self.elements), self.random.randrange(schema.SITES)
        update = {"$push": {"list": element}, "$inc": {"length": 1}, "$set": {"site": site}}
        operation.steps.append([APPEND, key, element])
        operation.wrote = True
        if self._chance(0.5):
            reply, document = roaming.update_one({"_id": key}, update, session=session).raw_result["n"], None
        else:
            document = roaming.find_one_and_update(
                {"key": key}, update, return_document=ReturnDocument.AFTER, session=session
            )
            reply = document and document.get("list")
        if not operation.in_transaction:
            operation.replies.append(reply)
        if not reply:
            operation.steps[-1] = [READ, key, []]
            operation.missed.append({"_id": key})
        elif document:
            schema.note_read(operation, [key], [document])

    def _find_roaming(self, operation: Operation, session: ClientSession | None) -> None:
        key = self.random.choice(schema.ROAMING_KEYS)
        query = {self.random.choice(["_id", "key"]): key}
        if document := self.driver[schema.DATABASE].roaming.find_one(query, session=session):
            schema.note_read(operation, [key], [document])
        else:
            operation.missed.append(query)

    def _post(self, operation: Operation, session: ClientSession) -> None:
        name, letter = self.random.choice([schema.INBOX, schema.BIN]), next(self.elements)
        box, operation.posted = self.driver[schema.DATABASE][name], [name, letter]
        if self._chance(0.5):
            box.insert_one({**schema.by_shard_key(letter), "copies": 1}, session=session)
        else:
            box.update_one(schema.by_shard_key(letter), {"$inc": {"copies": 1}}, upsert=True, session=session)
        operation.replies.append(1)


class Application(ReshapingClient):
    """Uses a driver's defaults and `with_transaction`, as the customer's programs do."""

    timeouts_s = (None,)

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.driver = pymongo.MongoClient(self.connections.uri, event_listeners=[self.connections.tap])
        self.connections.to_close.append(self.driver)
        self.session = self.driver.start_session()

    def weights(self) -> dict[Callable[[], None], int]:
        return {self.write: 4, self.roam: 1, self.look_up: 2, self.read_many: 2, self.census: 1, self.transaction: 4}

    def write(self) -> None:
        with self._operation("write", self.session, self._lists()) as operation:
            self._append_anywhere(operation, self.session)

    def transaction(self) -> None:
        attempts: list[Operation] = []

        def attempt(session: ClientSession) -> None:
            if attempts:
                attempts[-1].outcome, attempts[-1].end = FAILED, time.monotonic()
            attempts.append(operation := self._begin("transaction", session))
            operation.in_transaction = True
            self._mixed_statements(operation, session)

        try:
            self.session.with_transaction(attempt)
            attempts[-1].outcome = OK
        except PyMongoError as error:
            attempts[-1].error = describe(error)
        attempts[-1].end = time.monotonic()

    def _begin(self, kind: str, session: ClientSession | None) -> Operation:
        operation = super()._begin(kind, session)
        operation.with_defaults = True
        return operation

    def _follow_up(self, operation: Operation) -> None:
        """An application asks for no second opinion."""


def _repeat(operation: Operation, command: dict, port: int) -> None:
    reply = deliver_again(command, port) or {}
    if refusals := reply.get("writeErrors") or [reply] * (reply.get("code") in FORGOTTEN):
        operation.replies.append(f"refused: {refusals[0].get('code')} {refusals[0].get('errmsg')}")
    elif reply.get("ok") and "writeConcernError" not in reply:
        operation.replies.append((reply["value"] or {}).get("list") if "findAndModify" in command else reply["n"])
        operation.repeated_at = time.monotonic()
