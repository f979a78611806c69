"""If S3 answers the upload of a base's list with 409 for a few seconds, the archiver says that all is well, and nothing can be restored.

S3 documents 409 (ConditionalRequestConflict, OperationAborted) as "nothing was written; try again". A small store on loopback gives it
for the object `bases/0`, twelve times. The archiver prints `Following`, and tells the cluster that it is up to date, so no alert
fires. But the archive has no base, and takes none for 24 hours.

Promise: it waits out a store that is down, prints `Following` once the first base is complete, and a disaster then loses under 15 s
(docs/operate/continuous-backup.md).

Cause: after ten quick retries the library reports 409 as `AlreadyExists`. `Store::create` (backup/src/backup/archive/store.rs)
then finds no such object, and returns false, as if something else had the name. `complete_base` in layout.rs ignores that.

With CONTROL=1 the store answers 503 instead.
"""
import http.server
import os
import threading
from urllib.parse import parse_qs, urlsplit

from _backups import IS_CONTROL, Archiver, last_line, waybill
from _cluster import Cluster, run

PLACE, REFUSALS = "s3://backups/freight", 12


class Store(http.server.BaseHTTPRequestHandler):
    def answer(self, status, body=b""):
        self.send_response_only(status)
        for header in (("Content-Length", len(body)), ("ETag", '"1"'), ("Last-Modified", self.date_time_string())):
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def do_PUT(self):
        body, server = self.rfile.read(int(self.headers["Content-Length"])), self.server
        if "/bases/" in self.path and server.refusals < REFUSALS:
            server.refusals += 1
            return self.answer(503 if IS_CONTROL else 409)
        return self.answer(200 if server.objects.setdefault(self.path.removeprefix("/backups/"), body) is body else 412)

    def do_POST(self):
        """These keys may not delete."""
        self.rfile.read(int(self.headers["Content-Length"]))
        self.answer(403)

    def do_GET(self):
        query, objects = parse_qs(urlsplit(self.path).query), dict(self.server.objects)
        if "list-type" not in query:
            body = objects.get(self.path.removeprefix("/backups/"))
            return self.answer(404) if body is None else self.answer(200, body)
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
        server.objects, server.refusals = {}, 0
        threading.Thread(target=server.serve_forever, daemon=True).start()
        os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{cluster.port + 10}", NO_PROXY="127.0.0.1")
        os.environ.update(AWS_ACCESS_KEY_ID="archiver", AWS_SECRET_ACCESS_KEY="only-for-this-test", AWS_SESSION_TOKEN="")
        cluster.client().freight.pallets.insert_one({})
        archiver = Archiver(cluster)
        archiver.command[archiver.command.index(archiver.folder)] = PLACE
        with archiver:
            checked = waybill("restore", "--from", PLACE, "--to-time", "latest", "--check")
        return checked.returncode != 0, f"the archiver said `Following`, and a restore then said: {last_line(checked)}"


run(finding)
