"""`waybill import --drop` replaces a time series with an ordinary collection of raw buckets, and exits 0 with nothing said.

An operator copies one collection's file out of an export, and loads it with --db and --collection. With release 0.3.0 that gave the measurements. Now the file holds
buckets, which are stored as they are, as {control, meta, data}, so no query finds a measurement. `mongodump --collection readings --out -` gives the same stream.

Promises broken: P115 and P117: a collection is replaced only by a file that was read without doubt.

Cause: `Source::unpack` in crates/backup/src/exchange/sources.rs knows buckets only by the options in the metadata beside the file. It heeds neither the name
`system.buckets.`, nor the options of the collection that is replaced, and --collection clears `is_mongodbs_own`, which would have skipped the file."""
import datetime
import shutil
from pathlib import Path

from _backups import IS_CONTROL, waybill
from _cluster import Cluster, run


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        fleet, dump = cluster.client().fleet, Path(cluster.temp, "dump")
        readings = fleet.create_collection("readings", timeseries={"timeField": "at", "metaField": "truck"})
        readings.insert_many({"at": datetime.datetime(2027, 1, 1, 0, minute), "truck": 7, "celsius": 4} for minute in range(50))
        waybill("export", "--uri", cluster.uri, "--out", dump).check_returncode()
        (file,) = dump.glob("fleet/*.bson")
        file = file if IS_CONTROL else shutil.copy(file, cluster.temp)
        done = waybill("import", "--uri", cluster.uri, "--from", file, "--db", "fleet", "--collection", "readings", "--drop")
        print(done.stdout)
        found, fields = readings.count_documents({"truck": 7}), list(readings.find_one())
        return found != 50, f"the import exited {done.returncode}; {found} of 50 readings are found, and a document has {fields}"


run(finding)
