"""Drivers connected to the cluster, and a tap on what they send."""

import socket
import struct
import threading
import time
import uuid
from collections.abc import Callable

import bson
import pymongo
from pymongo import monitoring
from pymongo.errors import PyMongoError

from .record import Operation

OP_MSG = 2013


class Connections:
    """One driver that picks among all routers, as applications do, and one for each router alone.

    The drivers share nothing, so a session that hops between them carries only the times it was handed.
    """

    def __init__(self, uri: str, ports: list[int]):
        self.uri, self.tap = uri, Tap()
        options = {
            "event_listeners": [self.tap],
            "socketTimeoutMS": 15_000,
            "serverSelectionTimeoutMS": 15_000,
            "heartbeatFrequencyMS": 1000,
            "localThresholdMS": 1000,
        }
        self.any_router = pymongo.MongoClient(uri, **options)
        self.without_retries = pymongo.MongoClient(uri, retryWrites=False, retryReads=False, **options)
        self.by_port = {port: pymongo.MongoClient("127.0.0.1", port, **options) for port in ports}
        self.all = [self.any_router, self.without_retries, *self.by_port.values()]
        self.to_close = list(self.all)

    def __enter__(self) -> "Connections":
        return self

    def __exit__(self, *_) -> None:
        with pymongo.timeout(2):
            for client in self.to_close:
                client.close()

    def ask_status(self, operation: Operation, port: int, timeout_s: float, when: str) -> str | None:
        """Adds one router's answer to the operation's record, and returns it."""
        session, number = operation.id
        lsid = {"id": bson.Binary.from_uuid(uuid.UUID(session))}
        try:
            with pymongo.timeout(timeout_s):
                reply = self.by_port[port].admin.command(
                    "transactionStatus", sessionId=lsid, transactionNumber=bson.Int64(number)
                )
        except PyMongoError:
            return None
        operation.answers.append([time.monotonic(), f"status at {port}, {when}", reply["status"]])
        return reply["status"]


class Tap(monitoring.CommandListener, threading.local):
    """Drivers hide a transaction's ID, so it is taken from the commands of the operation that this thread runs."""

    operation: Operation | None = None
    last_command: dict | None = None
    # Called once, as the next command with an ID leaves.
    on_send: Callable[[dict], object] | None = None

    def watch(self, operation: Operation | None) -> None:
        self.operation, self.last_command, self.on_send = operation, None, None

    def started(self, event: monitoring.CommandStartedEvent) -> None:
        if self.operation is None:
            return
        if (port := event.connection_id[1]) not in self.operation.ports[-1:]:
            self.operation.ports.append(port)
        if "txnNumber" in event.command:
            self.operation.id = [event.command["lsid"]["id"].hex(), int(event.command["txnNumber"])]
            self.last_command = {**event.command, "$db": event.database_name}
            self.last_command.pop("maxTimeMS", None)
            if on_send := self.on_send:
                self.on_send = None
                on_send(self.last_command)

    def succeeded(self, event) -> None:
        pass

    def failed(self, event) -> None:
        pass


def deliver_again(command: dict, port: int) -> dict | None:
    """Sends a command exactly as a driver did, as a retry or a delayed packet would. No driver does so on demand."""
    body = bson.encode(command)
    try:
        with socket.create_connection(("127.0.0.1", port), timeout=2) as link, link.makefile("rb") as replies:
            link.sendall(struct.pack("<iiiiIB", 21 + len(body), 1, 0, OP_MSG, 0, 0) + body)
            (length,) = struct.unpack("<i", replies.read(4))
            return bson.decode(replies.read(length - 4)[17:])
    except (OSError, struct.error, bson.InvalidBSON):
        return None
