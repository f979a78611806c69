"""A user who may read only a view that hides a field reads that field, by naming a time from before the view hid it.

An administrator narrows the view `staff` with `collMod`, so that it leaves out the salary. Only then is a user made, with `find` on that view
alone. That user sends an ordinary `find` with `readConcern: {level: "snapshot", atClusterTime: ...}` from before the `collMod`, and gets the
salaries, which are still the current ones. It should work for as long as that time's history is kept, which is five minutes or more.
MongoDB 8.3 uses the view as it is now. `rota`, which is dropped and made again, does not leak today, and is here to guard a fix.

Promise broken: P239, and docs/operate/security.md: "a view can hide documents or fields", and "A user cannot go beyond their roles".
`read_snapshot_shows_what_a_view_hides` was the same leak through `readSnapshot`, and its fix covers only that command.

Cause: rights are checked on the name as it is now, but `resolve_view` in crates/router/src/routing/views.rs takes the definition that the
name had at the read's time. A transaction gets `SnapshotUnavailable` if the two differ; a read at a named time does not.

CONTROL=1 names a time from after the changes.
"""
from _cluster import run
from _logins import GuardedCluster, attempt
from _roles import IS_CONTROL

SALARY = "73219 crowns"


def finding():
    with GuardedCluster(cache_mib=64) as cluster:
        firm = cluster.root.firm
        firm.people.insert_one({"_id": 1, "name": "Kari", "salary": SALARY})
        firm.shifts.insert_one({"_id": 1, "day": "Monday"})
        for view in ("staff", "rota"):
            firm.create_collection(view, viewOn="people", pipeline=[])
        before = firm.command("insert", "log", documents=[{}])["operationTime"]
        firm.command("collMod", "staff", viewOn="people", pipeline=[{"$unset": "salary"}])
        firm.rota.drop()
        firm.create_collection("rota", viewOn="shifts", pipeline=[])
        after = firm.command("insert", "log", documents=[{}])["operationTime"]

        privileges = [{"resource": {"db": "firm", "collection": view}, "actions": ["find"]} for view in ("staff", "rota")]
        firm.command("createRole", "visitor", privileges=privileges, roles=[])
        user = cluster.user("visitor", "visitor@firm").firm
        assert user.staff.find_one() == {"_id": 1, "name": "Kari"} and attempt(user.people.find_one).code == 13
        concern = {"level": "snapshot", "atClusterTime": after if IS_CONTROL else before}
        leaks = [view for view in ("staff", "rota") if SALARY in str(attempt(lambda view=view: user.command("find", view, readConcern=concern)))]
        return bool(leaks), f"a user who was made after the views were narrowed read the hidden salary through {len(leaks)} of 2 views {leaks}"


run(finding)
