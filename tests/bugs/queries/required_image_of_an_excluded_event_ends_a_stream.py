"""A stream that requires images fails for good on an event that its first `$match` leaves out.

Only `pallets` keeps images. A consumer watches the database, with `{$match: {"ns.coll": "pallets"}}` and `fullDocumentBeforeChange: "required"`. Somebody updates a
document of `notes`. The stream fails with error 47, and so does every attempt to resume it, so the consumer never gets another change to a pallet.
MongoDB 8.3 gives the pallets' events and no error; with MONGODB_BIN set, that is checked too. So it is with `fullDocument: "required"`, and with a `$match` on `operationType`.

Promises broken: P100, and P85, since no page lists this difference.

Cause: `show_next` in crates/router/src/read/watch/stream.rs renders an event, which fails if it lacks a required image, before the pipeline sees it. The first `$match`
is tried earlier only for streams with no options."""
import os

from _cluster import Cluster, run
from _streams import IS_CONTROL, Mongod, drain, outcome


def story(db):
    """What the stream gives, and then what it gives when it is resumed."""
    db.create_collection("pallets", changeStreamPreAndPostImages={"enabled": True})
    db.pallets.insert_one({"_id": 1, "port": "oslo"})
    db.notes.insert_one({"_id": 1})

    def watch(**start):
        return db.watch([{"$match": {"ns.coll": "pallets", "operationType": "update"}}], full_document_before_change="required", **start)

    def ports(stream):
        return [event["fullDocumentBeforeChange"]["port"] for event in drain(stream, 2)]

    stream = watch()
    token = stream.resume_token
    if not IS_CONTROL:
        db.notes.update_one({}, {"$set": {"text": "late"}})
    db.pallets.update_one({}, {"$set": {"port": "riga"}})
    seen = outcome(lambda: ports(stream)), outcome(lambda: ports(watch(resume_after=token)))
    return [f"error {getattr(it, 'code', it)}" if isinstance(it, Exception) else it for it in seen]


def finding():
    wanted = [["oslo"], ["oslo"]]
    if os.environ.get("MONGODB_BIN"):
        with Mongod() as mongod:
            assert (theirs := story(mongod.client().freight)) == wanted, theirs
    with Cluster(groups=1, cache_mib=64) as cluster:
        first, resumed = story(cluster.client().freight)
        return [first, resumed] != wanted, f"the stream of pallets gave {first}, and when resumed {resumed}"


run(finding)
