"""A duplicate key error names a value that nobody holds, if the unique index is on an array. No fault is needed.

`seals` has a unique index, and one container holds the seal S-2. Another is inserted with the seals S-7 and S-2, or one that holds
S-5 is given S-2 by `$push`. Each write is rightly refused, but `keyValue` and the message name S-7 and S-5. MongoDB 8.3 names S-2.
So an application tells its user that the wrong seal is taken, or looks up the holder of `keyValue` and gets nothing, or the writer's own document.

Promise broken: P84 and P85 (docs/reference/query-language.md, docs/reference/compatibility.md), that writes and indexes answer as MongoDB's do.

Cause: `IndexSpec::duplicate_key_error` in crates/document/src/index/spec/keys.rs shows the document's first key.
`checked_edit_as` in crates/shard/src/serve/statement.rs knows which entry clashed, and does not pass it on."""
import os

from pymongo.errors import DuplicateKeyError

from _cluster import Cluster, run

# The control puts the taken seal first.
PLACE = 0 if os.environ.get("CONTROL") == "1" else 1


def named_by(write):
    try:
        write()
    except DuplicateKeyError as error:
        return error.details["keyValue"]["seals"]
    raise AssertionError("the duplicate was accepted")


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        containers = cluster.client().freight.containers
        containers.create_index("seals", unique=True)
        containers.insert_many([{"_id": 1, "seals": ["S-1", "S-2"]}, {"_id": 2, "seals": ["S-5"]}])
        seals = ["S-7"]
        seals.insert(PLACE, "S-2")
        named = [
            named_by(lambda: containers.insert_one({"_id": 3, "seals": seals})),
            named_by(lambda: containers.update_one({"_id": 2}, {"$push": {"seals": {"$each": ["S-2"], "$position": PLACE}}})),
        ]
    return named != ["S-2", "S-2"], f"only S-2 is another document's; the insert's error names {named[0]}, and the update's {named[1]}"


run(finding)
