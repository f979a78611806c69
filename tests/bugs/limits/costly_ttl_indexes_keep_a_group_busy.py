"""40 databases, each with one empty collection and one costly TTL index, hold up every other write to their group for over 10 s.

It goes on with no client connected. The index's 8 KB partial filter takes nearly one budget (0.25 s) to parse. It is part of the query
that each pass sends, so the primary parses it again for every pass of every router, and other requests queue behind them all.
It takes the right to make indexes in that many databases.

Promises broken: a group refuses writes for 10 s at most; a user is held to their own roles.
Cause: `start_expiry` in crates/router/src/expiry.rs has costly collections take turns only within one database and one router,
and rests for five seconds at most.
"""
from concurrent.futures import ThreadPoolExecutor

from _cluster import run
from _logins import GuardedCluster, attempt, costly_condition, longest_wait

DATABASES = 40


def finding():
    with GuardedCluster(router_threads=1) as cluster:
        bystander = cluster.login("admin", router=1, seconds=15)
        names = [f"shop{number}" for number in range(DATABASES)]
        tenant = cluster.user("tenant", *(f"{role}@{name}" for name in names for role in ("readWrite", "dbAdmin")), seconds=30)

        def write():
            bystander.freight.pallets.update_one({"_id": 1}, {"$inc": {"n": 1}}, upsert=True)

        if (before := longest_wait(write, 2)) > 3:
            raise RuntimeError(f"a write took {before:.1f} s without the indexes")
        condition = {"$in": costly_condition(0)["$in"][:520]}  # With room for the rest of the query.
        spec = {"key": {"at": 1}, "name": "at", "partialFilterExpression": {"a": condition}}
        for name in names:
            tenant[name].command("createIndexes", "things", indexes=[spec])

        def start_expiry(name):
            attempt(lambda: tenant[name].command("collMod", "things", index={"name": "at", "expireAfterSeconds": 60}))

        with ThreadPoolExecutor(DATABASES) as threads:
            list(threads.map(start_expiry, names))
        tenant.close()
        after = longest_wait(write, 25)
        return after > 10, f"another database's writes waited {before:.1f} s at most before, and {after:.1f} s once the user had gone"


run(finding)
