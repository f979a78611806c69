"""What is asked once the load has stopped and the cluster is whole: the status of IDs, and all of the data."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo
from pymongo.database import Database
from pymongo.errors import PyMongoError

from drills.launcher import ClusterError, wait_for

from . import schema
from .connections import Connections
from .record import OK, UNKNOWN, Operation, Record

PATIENCE_S = 30
SAMPLE = 600


def worth_asking_about(record: Record, seed: int) -> list[Operation]:
    """Every ID in doubt, and samples of those that were asked about under load and of the rest."""
    draw = random.Random(seed)
    with_id = [operation for operation in record.operations if operation.id]
    chosen = [operation for operation in with_id if operation.outcome == UNKNOWN]
    for asked_before in (True, False):
        others = [each for each in with_id if each.outcome != UNKNOWN and bool(each.answers) == asked_before]
        chosen += draw.sample(others, min(SAMPLE, len(others)))
    return chosen


def ask_statuses(connections: Connections, operations: list[Operation], when: str) -> None:
    """Asks every router about each operation until it gives a settled answer."""

    def ask(operation: Operation) -> None:
        for port in connections.by_port:
            wait_for(
                lambda port=port: connections.ask_status(operation, port, 10, when) in ("committed", "aborted"),
                f"the status of {operation.id} to settle at {port}, {when}",
                PATIENCE_S,
            )

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(ask, operations))


def read_everything(connections: Connections, record: Record, when: str) -> None:
    """Reads every list, by index and then by key, and counts pallets and stock. The last read is the final state."""
    database = connections.any_router[schema.DATABASE]
    keys = dict.fromkeys(sorted({key for operation in record.operations for _, key, _ in operation.steps}))
    roaming = schema.ROAMING_KEYS if record.reshaped else []
    keys.update(dict.fromkeys(roaming))
    ways = [([{"bay": {"$gte": 0}}], schema.BAY_INDEX), ([{}], None)]
    if record.has_global_indexes:
        ways.insert(0, ([{"bay": bay} for bay in range(1 + max(keys) // schema.KEYS_PER_BAY)], schema.STEADY_INDEX))
    for queries, hint in ways:
        operation = Operation("audit", time.monotonic(), options=when)
        while operation.outcome != OK:
            try:
                with pymongo.timeout(PATIENCE_S):
                    documents = [each for query in queries for each in database.lists.find(query, hint=hint)]
                    for key in filter(lambda key: key < 0 and key not in roaming, keys):
                        documents += schema.home_of(key, database.lists).find()
                    if record.reshaped:
                        documents += database.roaming.find({}, hint=hint and schema.BAY_INDEX)
                        operation.letters = _read_boxes(database)
                    operation.pallets = [document["pallet"] for document in database.pallets.find()]
                    operation.stock = schema.count_stock(database)
                    operation.rota = schema.read_rota(database)
                    operation.berths = schema.read_berths(database)
                schema.note_read(operation, keys, documents)
                operation.outcome, operation.end = OK, time.monotonic()
            except PyMongoError as error:
                if time.monotonic() > operation.start + PATIENCE_S:
                    raise ClusterError(f"could not read the data {when}: {error}") from error
                time.sleep(0.2)
        record.operations.append(operation)


def count_stored(connections: Connections, record: Record) -> None:
    """Gives the groups time to sweep up after moves, and notes how many documents they still hold."""
    driver = connections.any_router

    def swept(namespace: str) -> bool:
        name = namespace.partition(".")[2]
        with contextlib.suppress(PyMongoError), pymongo.timeout(PATIENCE_S):
            groups = driver.admin.command("balancerCollectionStatus", namespace)["groups"]
            visible = len(list(driver[schema.DATABASE][name].find({}, [])))
            if all(group["settled"] for group in groups):
                record.stored[name] = [sum(group["documents"] for group in groups), visible]
                if name == "lists":
                    record.indexed = schema.count_entries(driver[schema.DATABASE].lists, schema.BAY_INDEX)
                # The balancer may have begun a move meanwhile.
                return driver.admin.command("balancerCollectionStatus", namespace)["groups"] == groups
        return False

    for namespace in [entry["_id"] for entry in driver.config.collections.find()]:
        if namespace.startswith(f"{schema.DATABASE}."):
            wait_for(lambda each=namespace: swept(each), f"the orphans of {namespace} to be deleted", PATIENCE_S)


def _read_boxes(database: Database) -> dict[str, list[int]]:
    """A rename whose operator hung up may end at any time, so the names must be the same before and after."""

    def inboxes() -> list[str]:
        return sorted(name for name in database.list_collection_names() if name.startswith(schema.INBOX))

    while True:
        names = inboxes()
        letters = [letter for name in names for letter in schema.read_letters(database[name])]
        if names == inboxes():
            return {schema.INBOX: letters, schema.BIN: schema.read_letters(database[schema.BIN])}
