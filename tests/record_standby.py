"""Records format_32/source/ and format_32/standby/: a standby whose follower was killed, and its source, which has gone on since.

Run it as record_format.py is run.
"""

import subprocess
import tempfile
from pathlib import Path

from harness import WAYBILL, Cluster, eventually, shard, transaction_id
from record_format import contents, fixture_of, save

SOURCE, STANDBY = fixture_of(32) / "source", fixture_of(32) / "standby"
PORT_SOURCE, PORT_STANDBY = 19070, 19080


def commit(db, key):
    with db.client.start_session() as session:
        session.with_transaction(lambda _: db.parcels.insert_many([{"label": f"{key}-{it}"} for it in range(4)], session=session))
        return transaction_id(session)


def main():
    with tempfile.TemporaryDirectory() as near, tempfile.TemporaryDirectory() as far:
        source, standby = Cluster(Path(near), PORT_SOURCE), Cluster(Path(far), PORT_STANDBY)
        try:
            for cluster, port, groups in (source, PORT_SOURCE, 2), (standby, PORT_STANDBY, 1):
                cluster.run("up", "--detach", "--groups", groups, "--port", port, "--set=cache_mib=64", "--set=log_retention_mib=1")
            db, copy = source.router(0).freight, standby.router(0).freight
            shard(db.parcels).create_index("label", unique=True)
            db.command("createRole", "scanner", privileges=[], roles=["read"])
            db.command("createUser", "porter", pwd="porter-of-32", roles=["scanner"])
            committed = [commit(db, "copied")]
            with subprocess.Popen([WAYBILL, "standby", "follow", "--from", source.uri, "--to", standby.uri]) as follower:
                eventually(lambda: copy.parcels.count_documents({}) == 4, "the first copy is there")
                committed.append(commit(db, "followed"))
                eventually(lambda: copy.parcels.count_documents({}) == 8, "the standby follows")
                follower.kill()
            committed.append(commit(db, "waiting"))
            db.create_collection("crews", collation={"locale": "sv"}).insert_one({"_id": "åsa"})
            expected = {"collections": contents(db), "committed": committed}
        finally:
            source.run("down")
            standby.run("down")
        save(source, expected, SOURCE)
        save(standby, {}, STANDBY)


if __name__ == "__main__":
    main()
