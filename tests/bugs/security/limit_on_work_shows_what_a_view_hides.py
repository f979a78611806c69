"""A user who may read only a view reads the documents that it hides, with plain `find`s, by whether they fail with error 146.

The view keeps the cases that are listed in another collection. One that matches on a computed field leaks too. The reader asks for
`{$or: [a guess, something costly]}`. The filter is moved before the view's stages, and so is tried on the hidden case: a right guess gives
no documents, and a wrong one passes the limit on work. Seven questions give each character. The case needs only some field that can be made
costly to test: here an array of 1,000 numbers, against 8,000 comparisons. A point that a line crosses 20,000 times does as well.

Promise broken: P135, and docs/operate/security.md: "a view can show a user some documents or some fields". It admits only timing and order.

Cause: `add_filter` in crates/document/src/pipeline/reorder.rs holds a clause back only if `Condition::may_fail`, in filter/mod.rs. That is
false for comparisons and places, though any condition can use up the budget."""
from _cluster import run
from _logins import GuardedCluster, attempt
from _roles import IS_CONTROL, user_with

SECRET = "fraud"
COSTLY = [{"pages": {"$lt": -number}} for number in range(8000)]


def guess(court):
    found = ""
    for _ in SECRET:
        low, high = 0, 128
        while high - low > 1:
            middle = (low + high) // 2
            either = [{"note": {"$gte": found + chr(middle)}}, *COSTLY]
            has_failed = isinstance(attempt(lambda either=either: court.public.find_one({"_id": 2, "$or": either})), Exception)
            low, high = (low, middle) if has_failed else (middle, high)
        found += chr(low)
    return found


def finding():
    with GuardedCluster() as cluster:
        court = cluster.root.court
        court.cases.insert_many([{"_id": 1, "note": "open"}, {"_id": 2, "note": SECRET, "pages": list(range(1000))}])
        court.released.insert_one({"_id": 1})
        join = [{"$lookup": {"from": "released", "localField": "_id", "foreignField": "_id", "as": "release"}}, {"$unwind": "$release"}]
        court.command("create", "public", viewOn="cases", pipeline=[{"$match": {"note": "open"}}] if IS_CONTROL else join)
        reader = user_with(cluster, "reader", "court", "public", "find").court
        assert reader.public.distinct("_id") == [1] and attempt(reader.cases.find_one).code == 13
        learned = guess(reader)
        return learned == SECRET, f"the hidden case's note is {SECRET!r}; the view's reader made it {learned!r}"


run(finding)
