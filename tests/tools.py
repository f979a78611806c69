"""Running `waybill backup`, `restore`, `import` and `export`, and comparing what two servers hold."""

import contextlib
import datetime
import os
import socket
import socketserver
import subprocess
import threading

import bson
from bson import Binary, Code, Decimal128, Int64, MaxKey, MinKey, ObjectId, Regex, Timestamp
from bson.codec_options import CodecOptions
from bson.datetime_ms import DatetimeMS
from bson.raw_bson import RawBSONDocument
from harness import WAYBILL

RAW = CodecOptions(document_class=RawBSONDocument)


@contextlib.contextmanager
def started(*arguments, password=None):
    environment = {**os.environ, "WAYBILL_PASSWORD": password} if password else None
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(list(map(str, [WAYBILL, *arguments])), text=True, env=environment, **pipes) as process:
        try:
            yield process
        finally:
            process.kill()


def finish(process, succeeds=True, given=None):
    """All that it printed from here on."""
    stdout, stderr = process.communicate(given, timeout=600)
    assert process.returncode == (0 if succeeds else 1), f"{stdout}{stderr}"
    return stdout + stderr


def waybill(*arguments, succeeds=True, given=None, password=None):
    with started(*arguments, password=password) as process:
        return finish(process, succeeds, given)


def wait_for(process, text):
    seen = []
    assert any(seen.append(line) or text in line for line in process.stderr), f"it never said {text!r}: {seen}"


def read_frame(stream):
    length = stream.read(4)
    return length and length + stream.read(int.from_bytes(length, "little") - 4)


def exchange(port, frame):
    with socket.create_connection(("127.0.0.1", port)) as connection:
        connection.sendall(frame)
        return read_frame(connection.makefile("rb"))


@contextlib.contextmanager
def relay(cluster, withholds, alters=lambda reply: reply):
    """The address of a router behind a relay, which asks `withholds(name, command, frame)` about each command.

    If so, it hangs up, as a client would on a router that has been paused with that command.
    """

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            while frame := read_frame(self.rfile):
                command = bson.decode(frame[21 : 21 + int.from_bytes(frame[21:25], "little")])
                if withholds(next(iter(command)), command, frame):
                    return
                self.wfile.write(alters(exchange(cluster.ports[0], frame)))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"mongodb://127.0.0.1:{server.server_address[1]}/"
        finally:
            server.shutdown()


def contents(collection, **options):
    """The very bytes of its documents."""
    return sorted(bytes(document.raw) for document in collection.with_options(RAW).find(**options))


def definition(collection):
    options = next(collection.database.list_collections(filter={"name": collection.name}))["options"]
    return options, sorted((dict(index) for index in collection.list_indexes()), key=lambda index: index["name"])


def awkward_documents():
    """Every type, at the values that text is most likely to spoil."""
    deep = 1
    for _ in range(170):
        deep = {"a": deep}
    values = [
        *[0.0, -0.0, 1.0, 0.1, 5e-324, 1.7976931348623157e308, float("inf"), -float("inf"), float("nan")],
        *[1, -(2**31), Int64(1), Int64(2**63 - 1), Int64(-(2**63))],
        *map(Decimal128, ["1.10", "-0", "0E+10", "1E+6111", "1E-6176", "NaN", "-Infinity"]),
        *["", 'é\n"\\\0\U0001f69a', True, None, MinKey(), MaxKey(), ObjectId(b"twelve bytes"), Timestamp(2**32 - 1, 7)],
        *[datetime.datetime(2027, 1, 4, 1, 2, 3, 4000), DatetimeMS(-1), DatetimeMS(2**62), DatetimeMS(-(2**62))],
        *[b"", Binary(b"\xff\0", 2), Binary(b"u" * 16, 4), Binary(b"x", 200), Regex("^a/\\d", "im")],
        *[Code("f()"), Code("g()", {"x": Int64(1)}), [], {}, [[{"z": 1, "a": 2}]], {"a.b": 1, "": 2}, deep],
    ]
    documents = [bson.encode({"_id": number, "v": value}) for number, value in enumerate(values)]
    # Undefined, a symbol and a pointer, which pymongo cannot write.
    for number, element in enumerate([b"\x06v\0", b"\x0ev\0\2\0\0\0s\0", b"\x0cv\0\2\0\0\0c\0twelve bytes"], 1000):
        body = bson.encode({"_id": number})[4:-1] + element + b"\0"
        documents.append((len(body) + 4).to_bytes(4, "little") + body)
    return [RawBSONDocument(document) for document in documents]
