"""One transaction gets two answers to one `$geoNear`, and commits, if the geospatial index is replaced meanwhile. No fault is needed.

Ten trips have an origin and a destination, and only the origin is indexed. A transaction asks for the two nearest to a depot, with no `key`. Someone
replaces the index by one of the destination. No document changes, but the same query in the same transaction now gives the two farthest origins.

Promise broken: P14 (docs/reference/guarantees.md), that transactions have snapshot isolation.

Cause, inferred from that of `transactions_text_search_changes_with_its_index`: the field is taken from the indexes of now, not those of the snapshot."""
from pymongo import MongoClient
from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _reshape import IS_CONTROL


def point(longitude):
    return {"type": "Point", "coordinates": [longitude, 0]}


def nearest(trips, session):
    pipeline = [{"$geoNear": {"near": point(0), "distanceField": "metres"}}, {"$limit": 2}]
    return [trip["_id"] for trip in trips.aggregate(pipeline, session=session)]


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = MongoClient("127.0.0.1", cluster.port)
        trips = client.freight.trips
        trips.insert_many({"_id": n, "origin": point(n), "destination": point(9 - n)} for n in range(10))
        trips.create_index([("origin", "2dsphere")])
        with client.start_session() as session:
            session.start_transaction()
            first = nearest(trips, session)
            if not IS_CONTROL:
                trips.drop_indexes()
                trips.create_index([("destination", "2dsphere")])
            try:
                second = nearest(trips, session)
            except OperationFailure as error:
                return False, f"the second query was refused with {error.code}"
            session.commit_transaction()
        return first != second, f"in one transaction the nearest trips were {first}, and then {second}"


run(finding)
