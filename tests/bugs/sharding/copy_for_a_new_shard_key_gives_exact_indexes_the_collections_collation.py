"""The printed steps for changing a shard key turn an exact index into a caseless one, and expiry then deletes documents.

Parcels have a caseless default collation, for their names. Two indexes were made with `collation: {locale: "simple"}`, since their
codes differ by case: a unique one on `code`, and a TTL one that expires only the parcels whose `state` is exactly "d". The key is
changed by the steps of docs/operate/changing-a-shard-key.md, with no fault and no other client. All succeed. Both indexes now have
the collection's collation: every old parcel whose state is "D" is deleted within seconds, and a free code is refused as a duplicate.

It breaks P118 (the steps copy the collection and its indexes; no exception covers this) and P10.

Cause: step 2 gives `createIndexes` what `listIndexes` says. That leaves a simple collation out, and an index that names none takes
its collection's. `$out` knows this, and uses `IndexSpec::to_make_again` (crates/router/src/ddl/output.rs). The page does not.

With CONTROL=1 the key is not changed.
"""
import datetime
import os
import time

from _cluster import Cluster, run
from _keys_steps import change_shard_key
from pymongo.errors import DuplicateKeyError

SIMPLE, COUNT = {"locale": "simple"}, 40


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client = cluster.client()
        parcels = client.freight.create_collection("parcels", collation={"locale": "en", "strength": 2})
        client.admin.command("shardCollection", parcels.full_name, key={"customer": "hashed"}, collation=SIMPLE)
        parcels.create_index("code", unique=True, collation=SIMPLE)
        parcels.create_index("bookedAt", expireAfterSeconds=3600, partialFilterExpression={"state": "d"}, collation=SIMPLE)
        yesterday = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=1)

        def parcel(number, code, state):
            return {"customer": number, "region": "eu", "tracking": number, "code": code, "state": state, "bookedAt": yesterday}

        def await_expiry():
            """Two in turn, so that a whole pass lies between."""
            for number in (-1, -2):
                parcels.insert_one(parcel(number, f"draft{number}", "d"))
                deadline = time.monotonic() + 100
                while parcels.find_one({"customer": number}):
                    assert time.monotonic() < deadline, "nothing expires"
                    time.sleep(0.2)

        parcels.insert_many([parcel(number, f"ab{number}", "D") for number in range(COUNT)])
        parcels.insert_one(parcel(COUNT, "xy", "open"))
        await_expiry()
        assert parcels.count_documents({}) == COUNT + 1
        if os.environ.get("CONTROL") != "1":
            change_shard_key(cluster)
        await_expiry()
        lost = COUNT + 1 - parcels.count_documents({})
        try:
            is_refused = not parcels.insert_one(parcel(COUNT + 1, "XY", "open")).acknowledged
        except DuplicateKeyError:
            is_refused = True
        line = f"{lost} of {COUNT} parcels that no index was to expire are gone, and the free code XY was {'refused' if is_refused else 'accepted'}"
        return bool(lost or is_refused), line


run(finding)
