"""A user gets the exact places of a collection that they may not read, through a view that joins it by `$unionWith` and hides them.

The view `nearby` is on `depots`, which its reader may read. It adds the names, and nothing else, of the `drivers` who live within 50 km.
The reader has no right to `drivers`, but adds `{$project: {home: {$meta: "geoNearPoint"}}}`, and is given each driver's home.
With CONTROL=1 the reader may not read `depots` either, and gets nothing.

Promise broken: P135, and docs/operate/security.md: "a view can show a user some documents or some fields".

Cause: `stages_of_view`, in crates/router/src/read/views.rs, adds `forgetting_places` only if not `sees_beneath`. That asks about the
view's `viewOn` alone, and not about the other collections that its stages read."""
from _cluster import run
from _logins import GuardedCluster, attempt
from _roles import IS_CONTROL

HOME = {"type": "Point", "coordinates": [10.7312, 59.9271]}
NEAR = {"near": {"type": "Point", "coordinates": [10.75, 59.91]}, "distanceField": "metres", "maxDistance": 50_000}
ASKED = {"name": 1, "home": {"$meta": "geoNearPoint"}}


def finding():
    with GuardedCluster() as cluster:
        hr = cluster.root.hr
        hr.depots.insert_one({"name": "oslo"})
        hr.drivers.insert_one({"name": "ada", "home": HOME})
        hr.drivers.create_index([("home", "2dsphere")])
        union = {"coll": "drivers", "pipeline": [{"$geoNear": NEAR}, {"$project": {"_id": 0, "name": 1}}]}
        hr.command("create", "nearby", viewOn="depots", pipeline=[{"$unionWith": union}])
        readable = ["nearby"] if IS_CONTROL else ["nearby", "depots"]
        hr.command("createRole", "reader", roles=[], privileges=[{"resource": {"db": "hr", "collection": it}, "actions": ["find"]} for it in readable])
        reader = cluster.user("reader", "reader@hr").hr
        assert reader.nearby.find_one({"name": "ada"}) == {"name": "ada"} and attempt(reader.drivers.find_one).code == 13
        stages = [{"$project": ASKED}]
        ways = {
            "find": lambda: list(reader.nearby.find({}, ASKED)),
            "aggregate": lambda: list(reader.nearby.aggregate(stages)),
            "$unionWith": lambda: list(reader.sites.aggregate([{"$geoNear": NEAR}, {"$unionWith": "nearby"}, *stages])),
        }
        hr.sites.create_index([("at", "2dsphere")])
        hr.command("grantPrivilegesToRole", "reader", privileges=[{"resource": {"db": "hr", "collection": "sites"}, "actions": ["find"]}])
        assert any(it["name"] == "ada" for it in ways["$unionWith"]())
        shown = [name for name, way in ways.items() if str(HOME["coordinates"]) in str(attempt(way))]
        return bool(shown), f"the view's reader was given the hidden home by {shown or 'nothing'}"


run(finding)
