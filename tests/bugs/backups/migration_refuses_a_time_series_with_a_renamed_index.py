"""Between two Waybill clusters, `migrate` cannot carry a time series whose index on its meta and time fields has a name of its own, or is unique or hidden.

It says "Cannot carry the index ...: Index already exists with a different name", and copies nothing. `restore` and `import` keep the same index.

Promise: P119, that indexes are carried; only a time series "from or to MongoDB" is excepted (docs/start/migrating.md).

Cause: a new time series begins with that index. `rehearse` in crates/backup/src/migrate/survey.rs and `align_one` in schema.rs do not drop it first,
as `drop_unlisted_indexes` does for an import.

With CONTROL=1 the index has its usual name.
"""
from _cluster import run
from _streams import IS_CONTROL, Migration, two_clusters


def finding():
    with two_clusters() as (source, target):
        old = source.client().fleet.create_collection("readings", timeseries={"timeField": "at", "metaField": "truck"})
        old.drop_indexes()
        old.create_index([("truck", 1), ("at", 1)], name="truck_1_at_1" if IS_CONTROL else "by_truck")
        migration = Migration(source.uri, target.uri, target.temp)
        code = migration.run("--cut-over")
        is_same = target.client().fleet.readings.index_information() == old.index_information()
        return code != 0 or not is_same, f"the cut-over exited {code}: {migration.last_words()}"


run(finding)
