"""A connection with no driver in the way, for sending what no driver would, or just what one does when it retries."""

import contextlib
import socket
import struct
import uuid

import bson

OP_REPLY, OP_QUERY, OP_COMPRESSED, OP_MSG = 1, 2004, 2012, 2013
CHECKSUM_PRESENT, MORE_TO_COME, EXHAUST_ALLOWED = 1, 1 << 1, 1 << 16
IP_BIND_ADDRESS_NO_PORT = 24  # Python names it only from 3.12.
ANY_DATE = bson.CodecOptions(datetime_conversion=bson.DatetimeConversion.DATETIME_AUTO)


def frame(opcode, payload, request_id=7):
    return struct.pack("<iiii", 16 + len(payload), request_id, 0, opcode) + payload


def message(body, *sequences, flags=0):
    encoded = body if isinstance(body, bytes) else bson.encode(body)
    return frame(OP_MSG, struct.pack("<IB", flags, 0) + encoded + b"".join(sequences))


def sequence(name, documents):
    content = name.encode() + b"\0" + documents
    return struct.pack("<Bi", 1, 4 + len(content)) + content


def new_session():
    return {"id": bson.Binary.from_uuid(uuid.uuid4())}


class Connection(contextlib.AbstractContextManager):
    def __init__(self, port, source="127.0.0.1"):
        self.socket = socket.socket()
        self.socket.settimeout(60)
        # Otherwise `bind` takes a port that no other socket may have, whatever its peer, and a crowd runs out of them.
        self.socket.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
        try:
            self.socket.bind((source, 0))
            self.socket.connect(("127.0.0.1", port))
        except OSError:
            self.socket.close()
            raise
        self.stream = self.socket.makefile("rb")

    def __exit__(self, *_):
        self.stream.close()
        self.socket.close()

    def send(self, data):
        self.socket.sendall(data)

    def receive(self):
        """The next reply's document, or None if the router has closed the connection."""
        try:
            header = self.stream.read(16)
        except ConnectionResetError:
            return None
        if not header:
            return None
        length, self.reply_id, self.response_to, self.opcode = struct.unpack("<iiii", header)
        payload = self.stream.read(length - 16)
        (self.flags,) = struct.unpack_from("<I", payload)
        return bson.decode(payload[20 if self.opcode == OP_REPLY else 5 :], ANY_DATE)

    def command(self, database, body):
        self.send(message({**body, "$db": database}))
        return self.receive()
