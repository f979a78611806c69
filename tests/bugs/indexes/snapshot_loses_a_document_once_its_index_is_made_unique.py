"""Once `collMod` has made an index unique, an earlier snapshot no longer finds a document that it has.

Two parcels share a code. A transaction, and a snapshot session, each find both. Another client deletes one, makes the index unique, and looks the code up
a few times. The same query in each snapshot now finds one parcel, although a scan there still finds two. The control leaves the index as it is.

Promises broken: P14 (snapshot isolation), P13, and P70 (every plan finds the same matches).

Cause: `unique_since` keeps an earlier snapshot's own search from stopping at the key's holder, but not from a kept page (`Data::kept_page`, called by `read` in
crates/shard/src/serve/read.rs). A later lookup goes straight to the holder, never passes the duplicate's dead entry, and so its page is taken to be good since the
holder was written."""
from _cluster import Cluster, run
from _plans import IS_CONTROL, ids


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        parcels = client.freight.parcels
        parcels.create_index("code")
        parcels.insert_many([{"_id": 1, "code": 7}, {"_id": 2, "code": 7}])
        with client.start_session() as transaction, client.start_session(snapshot=True) as snapshot:
            transaction.start_transaction()

            def seen():
                return [ids(parcels.find({"code": 7}, session=session)) for session in (transaction, snapshot)]

            before = seen()
            parcels.delete_one({"_id": 2})
            for option in () if IS_CONTROL else ("prepareUnique", "unique"):
                client.freight.command("collMod", "parcels", index={"name": "code_1", option: True})
            for _ in range(5):
                list(parcels.find({"code": 7}))
            after = seen()
        return after != before, f"a transaction and a snapshot session found {before}, and then by the same query {after}"


run(finding)
