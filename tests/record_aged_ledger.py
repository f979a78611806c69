"""Records format_31/aged/: a cluster whose ledgers have many loose rows, its backup and its archive. Run it as record_format.py is run."""

import subprocess
import tempfile
from pathlib import Path

from aging import Session, age, lay_out
from harness import WAYBILL, Cluster, status
from record_format import await_archived, fixture_of, pack, save
from tools import waybill

AGED = fixture_of(31) / "aged"
PORT_AGED = 23990


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryDirectory() as copies:
        cluster, backup, archive = Cluster(Path(directory), PORT_AGED), Path(copies, "backup"), Path(copies, "archive")
        try:
            cluster.run("up", "--detach", "--groups", 2, "--port", PORT_AGED, "--set=cache_mib=64", "--set=log_retention_mib=1")
            client, sessions = cluster.router(0), [Session(key) for key in range(3)]
            documents = lay_out(client, 3)
            age(PORT_AGED, sessions, documents, 20_000, 700)
            with subprocess.Popen([WAYBILL, "backup", "--uri", cluster.uri, "--follow", "--out", archive, "--every-s=1"]) as archiver:
                await_archived(client, archive)
                age(PORT_AGED, sessions, documents, 40_000, 700)
                await_archived(client, archive)
                archiver.terminate()
            waybill("backup", "--uri", cluster.uri, "--out", backup)
            fenced = [sessions[0].id_of(sessions[0].highest + ahead) for ahead in (600, 50_000)]
            assert {status(client, it) for it in fenced} == {"aborted"}
        finally:
            cluster.run("down")
        save(cluster, {"commits": [it.commits for it in sessions], "fenced": fenced}, AGED)
        pack([backup, archive], AGED / "copies.tar.xz")


if __name__ == "__main__":
    main()
