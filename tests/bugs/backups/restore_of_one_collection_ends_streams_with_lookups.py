"""Restoring one collection with `--drop` ends a stream of the whole cluster with error 117, if it has `updateLookup` and has yet to show an update of that collection.

Drivers do not resume after 117. Nor can the consumer get past that event, to those of other databases, for as long as the name is closed: here the restore is held
before its rename, as if it had been interrupted. With CONTROL=1 the stream is read after the restore, and the lookup gives `null`.

Promises broken: P100 and docs/develop/change-streams.md, where `updateLookup` "adds the document as it is at some moment after the update, or `null`".

Cause: `find` in crates/router/src/read/watch/lookup/single.rs takes a missing collection or a view for no document, but passes on a closed name's error. 0.3.0 closed names only in a restore of several."""
import subprocess

from _backups import back_up
from _cluster import BINARY, Cluster, require, run
from _late_messages import Gate, Relay
from _streams import IS_CONTROL, drain, outcome

QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client, gate = cluster.client(), Gate()
        client.shop.prices.insert_one({"_id": 1})
        folder, link = back_up(cluster), Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", gate)
        stream = client.watch([{"$match": {"operationType": "update"}}], full_document="updateLookup")
        client.shop.prices.update_one({}, {"$set": {"price": 0}})
        gate.shut_at(b"renameCollection", b"shop.prices")
        with subprocess.Popen([BINARY, "restore", "--uri", f"mongodb://{link.address}/", "--from", folder, "--drop"], **QUIET) as restore:
            try:
                require(gate.has_shut.is_set, "the rename")
                early = [] if IS_CONTROL else outcome(lambda: drain(stream))
                gate.open()
                assert restore.wait(60) == 0
            finally:
                restore.kill()
        if isinstance(early, Exception):
            return True, f"the stream ended with: {str(early)[:100]}"
        assert any(event["ns"]["coll"] == "prices" for event in early + drain(stream))
        return False, "the stream gave the update"


run(finding)
