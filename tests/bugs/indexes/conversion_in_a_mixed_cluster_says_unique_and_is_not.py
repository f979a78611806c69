"""During a rolling upgrade, `collMod` answers `unique_new: true` and leaves the index as it was.

One router has this build, and the other release 0.3.0. The old one sees the conversion's trial as a build, for instance when a client lists the indexes, and
races to finish it. The new router is paused for a moment here, so that it always loses. It says `ok`, but `code_1` is not unique. A hidden `code_1.conversion` stays, and is
all that refuses duplicates. The control upgrades both routers.

Promises broken: P22 (a change happens as its answer says) and P122.

Cause: `finish_build` in crates/router/src/ddl/indexes.rs returns success once the entry has any index with the trial's id, without looking at its subject.
No build runs beside 0.3.0 any more, so the old release here is the last, which WAYBILL_LAST names."""
from _cluster import paused, require, run
from _outages import through
from _plans import IS_CONTROL, converting, indexes
from _upgrades import last_cluster


def finding():
    with last_cluster(groups=1, cache_mib=64) as cluster:
        cluster.cli("restart", "router-0", *["router-1"] * IS_CONTROL)
        new, old = (through(cluster, router).freight.parcels for router in (0, 1))
        new.create_index("code")
        new.insert_many({"_id": number, "code": number} for number in range(150_000))
        pid = cluster.routers()[0]["pid"]
        with converting(new, "code_1") as conversion, paused([pid]):
            require(lambda: any(index.get("unique") for index in indexes(old).values()), "the other router to finish it")
        answer, unique = conversion.result().get("unique_new"), {name: bool(index.get("unique")) for name, index in indexes(new).items()}
        return not unique["code_1"], f"collMod answered unique_new: {answer}, and whether each index is unique is {unique}"


run(finding)
