"""A user who may read only a view gets the exact place that it hides, by `{$meta: "geoNearPoint"}`.

The view `nearby` lists the names of the drivers who live within 50 km of the depot: a `$geoNear`, and then a `$project` of the name alone. Its reader
adds `{$project: {home: {$meta: "geoNearPoint"}}}`, and is given each driver's home. `find` and `$unionWith` always did so;
`aggregate` and `$lookup` refused (40218) until a493e216 and 16747317. MongoDB 8.3 gives it too.

Promise broken: P135, and docs/operate/security.md: "a view can show a user some documents or some fields". It admits only that timing and order show.

Cause: a query's stages are put after the view's, and `carry` in crates/document/src/pipeline/measured.rs then takes each measure that they read
through the view's own `$project`. `geoNearPoint` is a copy of the stored field. Nothing asks whether the user may read the collection beneath."""
from _cluster import run
from _logins import GuardedCluster, attempt
from _roles import IS_CONTROL, user_with

HOME = {"type": "Point", "coordinates": [10.7312, 59.9271]}
NEAR = {"near": {"type": "Point", "coordinates": [10.75, 59.91]}, "distanceField": "metres", "maxDistance": 50_000}
ASKED = {"home": "$home" if IS_CONTROL else {"$meta": "geoNearPoint"}}


def finding():
    with GuardedCluster() as cluster:
        hr = cluster.root.hr
        hr.drivers.insert_one({"name": "ada", "home": HOME})
        hr.drivers.create_index([("home", "2dsphere")])
        hr.command("create", "nearby", viewOn="drivers", pipeline=[{"$geoNear": NEAR}, {"$project": {"_id": 0, "name": 1}}])
        reader = user_with(cluster, "reader", "hr", "nearby", "find").hr
        assert reader.nearby.find_one() == {"name": "ada"} and attempt(reader.drivers.find_one).code == 13
        stages = [{"$project": ASKED}]
        ways = {
            "find": lambda: list(reader.nearby.find({}, ASKED)),
            "aggregate": lambda: list(reader.nearby.aggregate(stages)),
            "$lookup": lambda: list(reader.nearby.aggregate([{"$lookup": {"from": "nearby", "pipeline": stages, "as": "all"}}])),
            "$unionWith": lambda: list(reader.nearby.aggregate([{"$unionWith": {"coll": "nearby", "pipeline": stages}}])),
        }
        shown = [name for name, way in ways.items() if str(HOME["coordinates"]) in str(attempt(way))]
        return bool(shown), f"the view's reader was given the hidden home by {shown or 'nothing'}"


run(finding)
