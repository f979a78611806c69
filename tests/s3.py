"""A real S3 server on loopback: SeaweedFS, which is installed on first use."""

import contextlib
import json
import subprocess
import urllib.request

from harness import ROOT, eventually, free_ports

BUCKET = "backups"
KEYS = {"accessKey": "archiver", "secretKey": "only-for-this-test"}


@contextlib.contextmanager
def s3_server(directory):
    """Gives its process, and the environment that names it."""
    subprocess.run([ROOT / "scripts/install-missing", "seaweedfs"], check=True)
    directory.mkdir()
    identity = {"name": "archiver", "credentials": [KEYS], "actions": ["Read", "Write", "List"]}
    (directory / "keys.json").write_text(json.dumps({"identities": [identity]}))
    with contextlib.ExitStack() as stack:
        ports = {part: stack.enter_context(free_ports()) for part in ("master", "volume", "filer", "s3")}
        flags = [
            *["-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none"],
            *["-master.volumeSizeLimitMB=256", "-volume.max=64", "-filer.localSocket=filer.sock"],
            *["-s3", "-s3.config=keys.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock"],
            *[flag for part, port in ports.items() for flag in (f"-{part}.port={port}", f"-{part}.port.grpc={port + 1}")],
        ]
        log = stack.enter_context((directory / "log").open("w"))
        command = [ROOT / "target/seaweedfs/bin/weed", "server", *flags]
        server = stack.enter_context(subprocess.Popen(command, cwd=directory, stdout=log, stderr=log))
        stack.callback(server.kill)

        def answers(part, method, path):
            assert server.poll() is None, (directory / "log").read_text()
            request = urllib.request.Request(f"http://127.0.0.1:{ports[part]}{path}", method=method)
            with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=10):
                return True

        eventually(lambda: answers("filer", "POST", f"/buckets/{BUCKET}/"), "the bucket is made", seconds=120)
        eventually(lambda: answers("s3", "GET", "/status"), "the S3 server answers")
        environment = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{ports['s3']}",
            "AWS_ACCESS_KEY_ID": KEYS["accessKey"],
            "AWS_SECRET_ACCESS_KEY": KEYS["secretKey"],
            "AWS_SESSION_TOKEN": "",
            "NO_PROXY": "127.0.0.1",
        }
        yield server, environment
