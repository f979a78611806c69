"""The wire itself. Malformed input gets an error or a closed connection, and harms nothing."""

import random
import socket
import struct
import zlib

import bson
import pytest
from harness import eventually, ids
from raw import (
    CHECKSUM_PRESENT,
    EXHAUST_ALLOWED,
    MORE_TO_COME,
    OP_COMPRESSED,
    OP_MSG,
    OP_QUERY,
    OP_REPLY,
    Connection,
    frame,
    message,
    sequence,
)

PING = {"ping": 1, "$db": "admin"}


@pytest.fixture
def connection(cluster):
    with Connection(cluster.ports[0]) as opened:
        yield opened


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def with_checksum(body, damage=0):
    covered = message(body, bytes(4), flags=CHECKSUM_PRESENT)[:-4]
    return covered + struct.pack("<I", crc32c(covered) ^ damage)


def query(body):
    return frame(OP_QUERY, bytes(4) + b"admin.$cmd\0" + struct.pack("<ii", 0, -1) + bson.encode(body))


def compressed(length, compressor, data):
    return frame(OP_COMPRESSED, struct.pack("<iiB", OP_MSG, length, compressor) + data)


def nested(depth):
    document = bson.encode({})
    for _ in range(depth):
        document = struct.pack("<i", len(document) + 8) + b"\x03a\0" + document + b"\0"
    return document


def test_the_old_handshake(connection):
    for body in ({"isMaster": 1, "helloOk": True}, {"$query": {"ismaster": 1, "helloOk": True}}):
        connection.send(query(body))
        reply = connection.receive()
        assert (connection.opcode, connection.response_to) == (OP_REPLY, 7)
        assert (reply["ismaster"], reply["helloOk"], reply["msg"]) == (True, True, "isdbgrid")
    connection.send(query({"find": "things"}))
    assert connection.receive()["code"] == 352


def test_a_monitor_gets_a_stream(connection):
    version = connection.command("admin", {"hello": 1})["topologyVersion"]
    hello = {"hello": 1, "topologyVersion": version, "maxAwaitTimeMS": 60, "$db": "admin"}
    connection.send(message(hello, flags=EXHAUST_ALLOWED))
    answering = 7
    for _ in range(3):
        assert connection.receive()["isWritablePrimary"]
        assert (connection.flags, connection.response_to) == (MORE_TO_COME, answering)
        answering = connection.reply_id


def test_a_monitor_that_knew_another_process_is_answered_at_once(connection):
    version = {"processId": bson.ObjectId(), "counter": bson.Int64(0)}
    assert connection.command("admin", {"hello": 1, "topologyVersion": version, "maxAwaitTimeMS": 600_000})["ok"] == 1
    assert connection.command("admin", {"hello": 1, "maxAwaitTimeMS": 10})["ok"] == 0


def test_frames_may_be_checksummed_split_and_joined(connection):
    connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for byte in with_checksum(PING):
        connection.send(bytes([byte]))
    connection.send(message(PING) * 200)
    assert [connection.receive()["ok"] for _ in range(201)] == [1] * 201


def test_unacknowledged_writes_are_silent_and_outlive_their_connection(cluster, db):
    def insert(key):
        body = {"insert": "things", "writeConcern": {"w": 0}, "$db": db.name}
        return message(body, sequence("documents", bson.encode({"_id": key})), flags=MORE_TO_COME)

    with Connection(cluster.ports[0]) as connection:
        connection.send(insert(0) + insert(0) + message({"frobnicate": 1, "$db": "admin"}, flags=MORE_TO_COME))
        assert connection.command(db.name, {"count": "things"})["n"] == 1
        connection.send(b"".join(map(insert, range(1, 100))))
    eventually(lambda: db.things.count_documents({}) == 100, "every write has run")


NOT_MESSAGES = {
    "a negative length": struct.pack("<i", -1) + bytes(12),
    "a length below the header's": struct.pack("<i", 8) + bytes(12),
    "a huge length": struct.pack("<i", 2**31 - 1) + bytes(12),
    "http": b"GET / HTTP/1.1\r\nHost: waybill\r\n\r\n",
    "an unknown opcode": frame(2002, bytes(30)),
    "no body": frame(OP_MSG, bytes(4)),
    "two bodies": message(PING, b"\0" + bson.encode(PING)),
    "an unknown section": message(PING, b"\x09" + bytes(8)),
    "an unknown required flag": message(PING, flags=1 << 5),
    "a body longer than its frame": message(struct.pack("<i", 500) + b"\0"),
    "a wrong checksum": with_checksum(PING, damage=1),
    "an unknown compressor": compressed(10, 9, bytes(10)),
    "a decompression bomb": compressed(100, 2, zlib.compress(bytes(10_000_000))),
    "a huge uncompressed length": compressed(2**31 - 1, 2, zlib.compress(b"")),
}


@pytest.mark.parametrize("name", NOT_MESSAGES)
def test_what_is_not_a_message_closes_its_connection_alone(cluster, connection, name):
    with Connection(cluster.ports[0]) as offender:
        offender.send(NOT_MESSAGES[name])
        assert offender.receive() is None
    assert connection.command("admin", {"ping": 1})["ok"] == 1


NOT_DOCUMENTS = {
    "an unknown type": b"\x0c\0\0\0\x42a\0\0\0\0\0\0",
    "a string that overruns": b"\x0e\0\0\0\x02a\0\x7f\0\0\0x\0\0",
    "a string that is not UTF-8": b"\x0e\0\0\0\x02a\0\x02\0\0\0\xff\0\0",
    "no terminator": b"\x05\0\0\0\x01",
    "a short inner document": b"\x0d\0\0\0\x03a\0\x01\0\0\0\0\0",
    "a length past the section": b"\x50\0\0\0\0",
    "endless nesting": nested(20_000),
}


@pytest.mark.parametrize("name", NOT_DOCUMENTS)
def test_a_malformed_document_fails_its_whole_command(connection, db, name):
    documents = sequence("documents", bson.encode({"_id": 1}) + NOT_DOCUMENTS[name])
    connection.send(message({"insert": "things", "$db": db.name}, documents))
    assert connection.receive()["ok"] == 0
    assert connection.command(db.name, {"count": "things"})["n"] == 0


def test_damaged_commands_harm_nothing(cluster, db):
    """The cluster's fixture also checks, at the end, that no process has died."""
    db.bystander.insert_one({"_id": "safe"})
    db.things.create_index("tags")
    change = {"$inc": {"n": 1.5}, "$push": {"tags": {"$each": [1, "b"], "$slice": -3}}}
    stages = [{"$match": {"n": {"$gt": 0}}}, {"$unwind": "$tags"}, {"$group": {"_id": "$tags", "n": {"$sum": 1}}}]
    commands = [
        {"insert": "things", "documents": [{"n": 1, "tags": [1, {"a": bson.Regex("x")}], "d": bson.Decimal128("1.5")}]},
        {"update": "things", "updates": [{"q": {"tags": {"$in": [1, 2]}}, "u": change, "upsert": True}]},
        {"find": "things", "filter": {"tags": {"$elemMatch": {"$gte": 1}}}, "sort": {"n": -1}, "skip": 1, "limit": 2},
        {
            "findAndModify": "things",
            "query": {"n": {"$mod": [2, 1]}},
            "remove": True,
            "fields": {"tags": {"$slice": 1}},
        },
        {"aggregate": "things", "pipeline": stages, "cursor": {"batchSize": 1000}},
    ]
    dice = random.Random(1)
    for _ in range(3000):
        damaged = bytearray(message({**dice.choice(commands), "$db": db.name}))
        # The length and the flags stay, so that an answer is always due, and so do the database and the collection.
        first, last = damaged.index(b"things") + 7, damaged.index(b"$db") - 1
        for _ in range(dice.randint(1, 3)):
            damaged[dice.randrange(first, last)] = dice.choice([0, 1, 0x7F, 0x80, 0xFF, dice.randrange(256)])
        with Connection(cluster.ports[0]) as connection:
            connection.send(damaged)
            assert "ok" in connection.receive(), bytes(damaged)
    assert ids(db.bystander.find()) == ["safe"]
    assert all("_id" in document for document in db.things.find())
