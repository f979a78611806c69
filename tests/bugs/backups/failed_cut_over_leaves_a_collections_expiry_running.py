"""After a cut-over that failed late, the target goes on expiring a time series, and deletes what the source keeps.

A forgotten writer touches the source just as the cut-over starts expiry, so it exits 1, and the applications stay on the source. There the readings are then to be
kept for good: `collMod` sets `expireAfterSeconds: "off"`. The next cut-over exits 0. The target still has the old lifetime, and deletes every reading once it has passed.

Promises broken: P119, that options and later changes to them are carried; P120; "Until then it ... expires nothing" (docs/start/migrating.md).

Cause: `start_expiry` in crates/backup/src/migrate/cut_over.rs counts on the next run to stop the expiry. That run remakes TTL indexes, but `change_options` in
schema.rs has no `expireAfterSeconds: "off"` among its `defaults`, and `note_options` then records the target's lifetime as if it were right."""
import datetime
import time

from _cluster import poll, require, run
from _late_messages import Gate, Relay
from _streams import IS_CONTROL, Migration, two_clusters

LIFETIME_S, LEFT_S = 3600, 10


def finding():
    with two_clusters() as (source, target):
        old, new, gate = source.client().fleet, target.client().fleet, Gate()
        old.create_collection("readings", timeseries={"timeField": "at"}, expireAfterSeconds=LIFETIME_S)
        old.trucks.insert_one({})
        link = Relay(source.port + 10, f"127.0.0.1:{target.port}", gate)
        migration = Migration(source.uri, f"mongodb://{link.address}/", target.temp)
        with migration.following():
            pass
        if not IS_CONTROL:
            gate.shut_at(b"collMod", b"expireAfterSeconds")
            with migration.started("--cut-over") as process:
                require(gate.has_shut.is_set, "the start of expiry")
                old.trucks.insert_one({})
                gate.open()
                assert process.wait(60) == 1, migration.output()
        old.command("collMod", "readings", expireAfterSeconds="off")
        at = datetime.datetime.fromtimestamp(time.time() - LIFETIME_S + LEFT_S, datetime.UTC)
        old.readings.insert_many({"at": at, "n": n} for n in range(100))
        assert migration.run("--cut-over") == 0, migration.output()
        lifetime = new.readings.options().get("expireAfterSeconds")
        if lifetime:
            poll(lambda: new.readings.count_documents({}) == 0, LEFT_S + 20)
        kept, held = (side.readings.count_documents({}) for side in (old, new))
        return bool(lifetime) or held != kept, f"the cut-over exited 0; the source keeps {kept} readings, and the target has {held}, with lifetime {lifetime}"


run(finding)
