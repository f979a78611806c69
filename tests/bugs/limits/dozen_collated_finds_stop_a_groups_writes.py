"""Twelve collated finds, each of one 100 KB document by its `_id`, stop every write of their group for about ten seconds. Most then get error 462.

Before 270ed465 each was refused (146) within a quarter of a second. With CONTROL=1 the locale is English, which draws on no allowance.

Promises broken: P38 (a primary "works in slices"), and docs/reference/limits.md, where a user's costly step is "of up to 0.25 s".

Cause: `charge_reading`, in crates/document/src/collation/icu.rs, draws on the allowance for any comparison that a query asks for, and not only
for stored keys. So a step that cannot pause is six budgets long, and other requests wait for one such step of each find."""
from _cluster import Cluster, run
from _roles import IS_CONTROL, longest_wait_during, side_by_side

FINDS = 12
CONDITION = {"$not": {"$or": [{"$eq": ["$text", {"$toUpper": "$text"}]}] * 45}}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        notes = cluster.client(retryReads=False).office.create_collection("notes", collation={"locale": "en" if IS_CONTROL else "hu"})
        notes.insert_many({"_id": number, "text": "d" * 100_000} for number in range(FINDS))
        orders = cluster.client().freight.orders

        def finds():
            return side_by_side(lambda number: notes.find_one({"_id": number, "$expr": CONDITION}, {"_id": 1}), range(FINDS))

        answers, wait = longest_wait_during(finds, [lambda: orders.insert_one({})])
        return wait > 6, f"another client's insert waited {wait:.1f} s; the finds gave {[getattr(it, 'code', 'ok') for it in answers]}"


run(finding)
