"""If S3 takes a tenth of a second to answer, the archiver never notices that the store has lost a part of its base.

A small store on loopback answers each read after 100 ms. An application writes a little. Once the archiver has looked for the base's documents, the store loses them.
The archiver goes on adding segments and telling the routers that all is well. It prints no `GAP`, and nothing can be restored until the next base, a day later.

Promise: "It notices what the store loses ... If one has gone, it prints `GAP` and takes a new base" (docs/operate/continuous-backup.md); P112.

Cause: a turn of `Patrol::take_turn` (crates/backup/src/backup/archive/patrol.rs) ends after 250 ms, which is three looks here. Each segment adds about five objects
to look for: itself, its events, its catalog and two lists of outcomes. A round begins again only when it has passed the newest segment, so it falls ever further
behind, and never ends. `--every-s` makes no difference. A busier cluster has more chunks in each segment, so a quicker store does the same there.

With CONTROL=1 the store answers at once.
"""
import http.server
import os
import threading
import time
from urllib.parse import parse_qs, urlsplit

from _backups import IS_CONTROL, Archiver, last_line, waybill
from _cluster import Cluster, require, run

PLACE, DELAY_S, SEGMENTS = "s3://backups/freight", 0 if IS_CONTROL else 0.1, 15


class Store(http.server.BaseHTTPRequestHandler):
    def answer(self, status, body=b""):
        self.send_response_only(status)
        for header in (("Content-Length", len(body)), ("ETag", '"1"'), ("Last-Modified", self.date_time_string())):
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.answer(200 if self.server.objects.setdefault(self.path.removeprefix("/backups/"), body) is body else 412)

    def do_POST(self):
        """These keys may not delete."""
        self.rfile.read(int(self.headers["Content-Length"]))
        self.answer(403)

    def do_GET(self):
        time.sleep(DELAY_S)
        query, objects, name = parse_qs(urlsplit(self.path).query), dict(self.server.objects), self.path.removeprefix("/backups/")
        if "list-type" not in query:
            self.server.sought.append(name)
            return self.answer(200, objects[name]) if name in objects else self.answer(404)
        items = "".join(
            f"<Contents><Key>{name}</Key><Size>{len(body)}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            for name, body in sorted(objects.items())
            if name.startswith(query["prefix"][0])
        )
        return self.answer(200, f"<ListBucketResult>{items}</ListBucketResult>".encode())

    do_HEAD = do_GET


def finding():
    with Cluster(groups=1) as cluster:
        server = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.port + 10), Store)
        server.objects, server.sought = {}, []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{cluster.port + 10}", NO_PROXY="127.0.0.1")
        os.environ.update(AWS_ACCESS_KEY_ID="archiver", AWS_SECRET_ACCESS_KEY="only-for-this-test", AWS_SESSION_TOKEN="")
        pallets = cluster.client().freight.pallets
        pallets.insert_one({"photo": os.urandom(50_000)})
        archiver = Archiver(cluster)
        archiver.command[archiver.command.index(archiver.folder)] = PLACE

        def write_until(condition, what):
            require(lambda: pallets.insert_one({}) and condition(), what, 90)

        def segments():
            return sum("/segments/" in name for name in list(server.objects))

        with archiver:
            documents = max(list(server.objects), key=lambda name: len(server.objects[name]))
            write_until(lambda: documents in server.sought, "the first look at the base")
            del server.objects[documents]
            goal = segments() + SEGMENTS
            write_until(lambda: "GAP" in archiver.log() or segments() >= goal, "more segments")
        if "GAP" in archiver.log():
            return False, "the archiver noticed the loss, and printed GAP"
        checked = waybill("restore", "--from", PLACE, "--to-time", "latest", "--check")
        return checked.returncode != 0, f"no GAP in {SEGMENTS} more segments, and a restore says: {last_line(checked)}"


run(finding)
