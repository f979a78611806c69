"""A stream that is resumed between the fragments of an event gives that event a second time, whole, and never its last fragment.

A consumer uses `updateLookup` and `$changeStreamSplitLargeEvent`. An update of 9 MiB comes as two fragments: the description, and then the document. It saves the first
one's token and reconnects, as a driver does by itself when a router goes. The document has been deleted meanwhile. In place of fragment 2 of 2 it gets the update again,
with no `splitEvent`. MongoDB 8.3 refuses such a resumption with error 280; with MONGODB_BIN set, that is checked too.

Promise broken: P94, that each change comes once.

Cause: `send` in crates/router/src/read/watch/stream.rs looks the document up and splits the event anew, and keeps whatever is above the token. A whole event's token is
above any fragment's, and nothing checks that the event falls into the same parts as before."""
import os
import time

from _cluster import Cluster, require, run
from _streams import IS_CONTROL, Mongod, outcome

SPLIT = [{"$changeStreamSplitLargeEvent": {}}]


def story(scans):
    """What follows the first fragment."""
    scans.insert_one({"_id": 1})
    with scans.watch(SPLIT, full_document="updateLookup") as stream:
        scans.update_one({"_id": 1}, {"$set": {"image": "x" * (9 << 20)}})
        first = require(stream.try_next, "the first fragment")
    assert first["splitEvent"] == {"fragment": 1, "of": 2}, first["splitEvent"]
    if not IS_CONTROL:
        scans.delete_one({"_id": 1})
    time.sleep(0.5)  # A router shares a lookup for 0.1 s.
    return outcome(lambda: require(scans.watch(SPLIT, full_document="updateLookup", resume_after=first["_id"]).try_next, "the rest"))


def finding():
    if os.environ.get("MONGODB_BIN") and not IS_CONTROL:
        with Mongod() as mongod:
            assert getattr(theirs := story(mongod.client().freight.scans), "code", None) == 280, str(theirs)[:300]
    with Cluster(groups=1, cache_mib=64) as cluster:
        rest = story(cluster.client().freight.scans)
        if isinstance(rest, Exception):
            assert getattr(rest, "code", None) == 280, rest
            return False, "the resumption was refused with error 280"
        part, has_description = rest.get("splitEvent"), "updateDescription" in rest
        return part != {"fragment": 2, "of": 2}, f"after fragment 1 of 2 came a result whose splitEvent is {part}, and which repeats the description: {has_description}"


run(finding)
