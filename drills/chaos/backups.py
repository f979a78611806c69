"""Takes one backup after another while the faults strike. Each is a read of everything, and is judged as one.

Restores are struck after the load, and judged by the audits.
"""

import contextlib
import json
import shutil
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bson

from drills.cluster import Cluster
from drills.launcher import ClusterError, run

from . import schema
from .record import OK, Operation, Record
from .workload import BUSY_KEYS, KEYS_PER_SECOND

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

PAUSE_S = 8


@contextlib.contextmanager
def taken(cluster: Cluster, record: Record) -> Iterator[None]:
    stop = threading.Event()

    def take_until_stopped() -> None:
        while not stop.wait(PAUSE_S):
            record.operations.append(_take(cluster, record, cluster.scratch / "backup"))

    with ThreadPoolExecutor(1) as pool:
        taking = pool.submit(take_until_stopped)
        try:
            yield
        finally:
            stop.set()
        taking.result()


def take_to_keep(cluster: Cluster) -> Path:
    directory = cluster.scratch / "kept-backup"
    run(cluster.binary, "backup", "--uri", cluster.uri, "--out", directory)
    return directory


@contextlib.contextmanager
def restored(cluster: Cluster, record: Record, directory: Path) -> Iterator[None]:
    """Restores over and over during a `with` block. One that a fault has interrupted must finish when run again."""
    stop = threading.Event()

    def restore() -> bool:
        record.operations.append(operation := Operation("restore", time.monotonic()))
        try:
            run(cluster.binary, "restore", "--uri", cluster.uri, "--from", directory, "--drop")
            operation.outcome = OK
        except ClusterError as error:
            operation.error = str(error)[-400:]
        operation.end = time.monotonic()
        return operation.outcome == OK

    def restore_until_stopped() -> bool:
        while True:
            is_whole = restore()
            if stop.wait(0 if is_whole else 0.5):
                return is_whole

    with ThreadPoolExecutor(1) as pool:
        restoring = pool.submit(restore_until_stopped)
        try:
            yield
        finally:
            stop.set()
        if not restoring.result() and not restore():
            raise ClusterError(f"a restore failed with no fault in force: {record.operations[-1].error}")


def _take(cluster: Cluster, record: Record, directory: Path) -> Operation:
    operation = Operation("backup", time.monotonic())
    try:
        # Slow enough that faults begin and end while it runs.
        run(cluster.binary, "backup", "--uri", cluster.uri, "--out", directory, "--mib-per-s", 4)
        operation.outcome, operation.end = OK, time.monotonic()
        _note(operation, _read(directory), record)
    except ClusterError as error:
        operation.error, operation.end = str(error)[-400:], time.monotonic()
        # It outlives any fault, but not collections that are dropped and renamed without end.
        if not record.reshaped:
            record.incidents.append([operation.end, f"a backup failed: {operation.error}"])
    shutil.rmtree(directory, ignore_errors=True)
    return operation


def _read(directory: Path) -> dict[str, list[dict]]:
    collections = defaultdict(list)
    for collection in json.loads((directory / "manifest.json").read_text())["collections"]:
        for file in collection["files"] if collection["database"] == schema.DATABASE else []:
            collections[collection["name"]] += bson.decode_all(zstd.decompress((directory / file["path"]).read_bytes()))
    return collections


def _note(operation: Operation, collections: dict[str, list[dict]], record: Record) -> None:
    # More than the clients can have reached.
    seconds = int(operation.end - record.load[0]) + 10
    keys = [*range(-seconds, BUSY_KEYS + seconds * KEYS_PER_SECOND), *(schema.ROAMING_KEYS if record.reshaped else [])]
    holds_lists = [name for name in collections if name.startswith("list") or name == "roaming"]
    schema.note_read(operation, dict.fromkeys(keys), [each for name in holds_lists for each in collections[name]])
    operation.pallets = [document["pallet"] for document in collections["pallets"]]
    operation.stock = [document["count"] for document in collections["stock"]]
    operation.berths = [document["key"] for document in collections["berths"]]
