"""Notes where the lists are while ranges move, so that the commits which crossed groups can be counted."""

import contextlib
import threading
import time
from collections.abc import Iterator

import pymongo
from pymongo.database import Database
from pymongo.errors import PyMongoError

from .. import schema
from ..record import Record
from ..workload import KEYS_PER_SECOND

KEYS = range(4096)
# One a second, until traffic has moved on from those keys.
NOTES = len(KEYS) // KEYS_PER_SECOND


@contextlib.contextmanager
def noted(database: Database, record: Record) -> Iterator[None]:
    stop = threading.Event()

    def run() -> None:
        for _ in range(NOTES):
            with contextlib.suppress(PyMongoError), pymongo.timeout(2):
                placement = list(zip(KEYS, schema.locate(database, "lists", KEYS), strict=True))
                record.earlier_placements.append([time.monotonic(), placement])
            if stop.wait(1):
                return

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
