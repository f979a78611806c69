"""One update of a document whose shard key is BSON's `undefined` ends every `updateLookup` stream that covers it, at each resumption. No fault is needed.

Old drivers and the old shell stored that value, so migrated data may have it. The collection accepts the document, and the update.
The stream then fails with error 2, and does so again from its last token, so its consumer gets no later event. Streams of the database and the cluster look it up alike.

Promise broken: P94 and P96 (docs/develop/change-streams.md), that a stream gives each committed change, and that `updateLookup` adds the document or `null`.

Cause: `look_up` in crates/router/src/read/watch/lookup/single.rs makes `{$eq: value}` of each field of `documentKey`, and no filter may compare with `undefined`."""
import os

import bson
from bson.raw_bson import RawBSONDocument
from pymongo.errors import OperationFailure

from _cluster import Cluster, run

# BSON's types null and undefined.
TYPE = b"\x0a" if os.environ.get("CONTROL") == "1" else b"\x06"


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client, codes = cluster.client(timeoutMS=30_000), []
        client.admin.command("shardCollection", "freight.pallets", key={"site": 1})
        pallets = client.freight.pallets
        pallets.insert_one(RawBSONDocument(bson.encode({"_id": 1, "site": None}).replace(b"\x0asite\0", TYPE + b"site\0")))
        with pallets.watch() as stream:
            token = stream.resume_token
        assert pallets.update_one({"_id": 1}, {"$set": {"kg": 5}}).modified_count == 1
        for _ in range(3):
            try:
                with pallets.watch(full_document="updateLookup", resume_after=token) as stream:
                    return False, f"the stream gave the {next(stream)['operationType']}"
            except OperationFailure as error:
                if error.timeout:
                    raise
                codes.append(error.code)
    return True, f"three resumptions failed at the update, with errors {codes}"


run(finding)
