"""A restore from an archive calls a write unknown, though it has it, if the write's group was removed in the same segment.

The archiver is away while a group takes some writes and is removed. The restored time is after both, and before the next segment.

Cause: that segment finds the group's ledger only in the catalog, under the names of `SessionId::kept_for`. Events name the session
itself, so `archive/outcomes.rs` does not match them, and the writes stay possible and never become certain.
"""
import subprocess
import time

from _cluster import BINARY, Cluster, require, run, shard_by_range
from bson import Int64
from pymongo.errors import OperationFailure


def finding() -> tuple[bool, str]:
    with Cluster(groups=2) as old, old.client() as client, Cluster(groups=1, port_offset=2) as new, new.client() as restored:
        archive, log = f"{old.temp}/archive", old.directory.parent / "archiver.log"

        def archive_a_segment() -> None:
            command = [BINARY, "backup", "--uri", old.uri, "--follow", "--out", archive]
            with log.open("w") as errors, subprocess.Popen(command, stderr=errors) as archiver:
                try:
                    require(lambda: "Following" in log.read_text(), "the archiver", 60)
                finally:
                    archiver.kill()

        shard_by_range(client, "shop.crates", "_id", 10)
        archive_a_segment()
        with client.start_session() as session:
            client.shop.crates.insert_one({"_id": 15}, session=session)
            identity = {"sessionId": session.session_id, "transactionNumber": Int64(session._transaction_id)}
            # A move hands on the receipts of a session's latest number, and with them its outcome.
            client.shop.crates.insert_one({"_id": 16}, session=session)
        client.admin.command("balancerStart")
        require(lambda: client.admin.command("removeShard", "g1")["state"] == "completed", "the removal", 90)
        moment = client.admin.command("holdSnapshot")["atClusterTime"]
        time.sleep(1)
        archive_a_segment()
        restore = [BINARY, "restore", "--uri", new.uri, "--from", archive, "--to-time", f"{moment.time},{moment.inc}"]
        subprocess.run(restore, check=True, capture_output=True)
        assert restored.shop.crates.find_one({"_id": 15})
        try:
            status = restored.admin.command({"transactionStatus": 1, **identity})["status"]
        except OperationFailure as error:
            status = (error.details or {})["codeName"]
    return status != "committed", f"the write was restored, and its status is {status}"


run(finding)
