"""During a rolling upgrade, making an index unique takes a document out of earlier snapshots.

The router has this build, and the group release 0.3.0. A snapshot session finds two parcels with one code. One is deleted, and the index is made unique. The
same query in that session then finds one. The control upgrades nothing.

Promises broken: P13, P14 and P122.

Cause: `make_unique` in crates/router/src/ddl/unique.rs changes the index in place under no version gate, and a primary of 0.3.0 has no `unique_since`.
No build runs beside 0.3.0 any more, so the old release here is the last, which WAYBILL_LAST names."""
from _cluster import run
from _outages import through
from _plans import IS_CONTROL, ids
from _upgrades import last_cluster


def finding():
    with last_cluster(groups=1, cache_mib=64) as cluster:
        if not IS_CONTROL:
            cluster.cli("restart", "router-0")
        client = through(cluster, 0)
        parcels = client.freight.parcels
        parcels.create_index("code")
        parcels.insert_many([{"_id": 1, "code": 7}, {"_id": 2, "code": 7}])
        with client.start_session(snapshot=True) as session:
            before = ids(parcels.find({"code": 7}, session=session))
            parcels.delete_one({"_id": 2})
            parcels.database.command("collMod", "parcels", index={"name": "code_1", "unique": True})
            parcels.find_one({"code": 7})
            after = ids(parcels.find({"code": 7}, session=session))
        return after != before, f"a snapshot session found {before}, and then by the same query {after}"


run(finding)
