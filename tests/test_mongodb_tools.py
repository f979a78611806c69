"""A time series goes through mongodump and mongorestore, and to MongoDB and back. `make test-tools` installs them."""

import datetime
import os
import shutil
import signal
import subprocess
from types import SimpleNamespace

import pytest
from harness import ROOT, Cluster, fails, free_ports
from pymongo import MongoClient
from tools import contents, definition, finish, relay, started, wait_for, waybill

pytestmark = pytest.mark.waybill_only

SERIES = {"timeField": "at", "metaField": "sensor", "granularity": "minutes"}
AT = datetime.datetime(2026, 3, 1, 8, 7, 6, 5000)
MEASUREMENTS = [
    *({"_id": id, "at": AT + datetime.timedelta(minutes=id), "sensor": id % 3, "celsius": id / 2} for id in range(1500)),
    {"_id": "meta first", "sensor": {"a": 1}, "control": {"version": 2}, "at": AT, "data": {"at": [1, None]}},
    {"_id": "no meta", "at": datetime.datetime(1960, 1, 1, 0, 0, 1)},
    {"_id": "far ahead", "at": datetime.datetime(2200, 1, 1), "sensor": None},
]


@pytest.fixture(scope="module")
def uri():
    """Not the shared cluster's, whose estimates of size the large measurements would skew."""
    with Cluster.running(groups=2) as cluster:
        yield cluster.uri


@pytest.fixture(scope="module")
def client(uri):
    with MongoClient(uri) as connected:
        yield connected


@pytest.fixture(scope="module")
def mongodb(tmp_path_factory):
    """Its connection string, and a client."""
    with free_ports() as port:
        flags = f"--port {port} --bind_ip 127.0.0.1 --nounixsocket --wiredTigerCacheSizeGB 0.25".split()
        command = [ROOT / "target/mongodb/bin/mongod", "--dbpath", tmp_path_factory.mktemp("mongodb"), *flags]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as server:
            try:
                with MongoClient("127.0.0.1", port, serverSelectionTimeoutMS=120_000) as client:
                    client.admin.command("ping")
                    yield f"mongodb://127.0.0.1:{port}/", client
            finally:
                server.kill()


def tool(name, uri, *flags):
    subprocess.run([ROOT / "target/mongo-tools/bin" / name, "--uri", uri, *flags], check=True, timeout=300)


def stock(db):
    readings = db.create_collection("readings", timeseries=SERIES)
    readings.insert_many(MEASUREMENTS)
    readings.create_index("celsius")
    return readings


def by_id(documents):
    return {document["_id"]: document for document in documents}


def test_a_time_series_is_listed_as_mongodb_lists_it(db, mongodb):
    for side in db, mongodb[1][db.name]:
        assert list(stock(side).index_information()) == ["sensor_1_at_1", "celsius_1"]
        for name_only in False, True:
            assert [it["name"] for it in side.list_collections(filter={"type": "timeseries"}, nameOnly=name_only)] == ["readings"]


@pytest.mark.parametrize("flags", [["--out", "--dir"], ["--archive", "--archive"]])
def test_mongodump_of_a_time_series_is_restored_to_the_byte(uri, db, tmp_path, flags):
    readings, dump = stock(db), tmp_path / "dump"
    readings.insert_many({"at": AT, "photo": bytes(size << 20)} for size in (4, 4, 4, 4, 6))
    before = contents(readings), definition(readings)
    tool("mongodump", uri, "--db", db.name, f"{flags[0]}={dump}")
    tool("mongorestore", uri, "--drop", "--stopOnError", f"{flags[1]}={dump}")
    assert (contents(readings), definition(readings)) == before
    readings.drop()
    waybill("import", "--uri", uri, "--from", dump)
    assert (contents(readings), definition(readings)) == before


@pytest.mark.parametrize("dumper", ["mongodump", "export"])
def test_mongodb_takes_a_dump_of_a_time_series(uri, db, mongodb, tmp_path, dumper):
    stock(db)
    if dumper == "export":
        waybill("export", "--uri", uri, "--db", db.name, "--out", tmp_path, "--gzip")
    else:
        tool("mongodump", uri, "--db", db.name, "--out", tmp_path, "--gzip")
    tool("mongorestore", mongodb[0], "--gzip", "--stopOnError", "--dir", tmp_path)
    theirs = mongodb[1][db.name]
    assert by_id(theirs.readings.find()) == by_id(MEASUREMENTS)
    for query in {"celsius": {"$gt": 700}}, {"sensor": 1, "at": {"$gt": AT + datetime.timedelta(hours=20)}}, {"at": {"$lte": AT}}:
        assert by_id(theirs.readings.find(query)) == by_id(db.readings.find(query))
    verdict = theirs.command("validate", "readings")
    assert verdict["valid"] and not verdict["warnings"]


def test_mongodump_may_choose_by_the_meta_field(uri, db, tmp_path):
    readings = stock(db)
    wanted = contents(readings, filter={"sensor": 1})
    tool("mongodump", uri, "--db", db.name, "--collection", "readings", "--query", '{"sensor": 1}', "--out", tmp_path)
    waybill("import", "--uri", uri, "--from", tmp_path / db.name / "system.buckets.readings.bson", "--drop")
    assert contents(readings) == wanted


def test_a_refusal_names_its_bucket_and_a_measurement_needs_none(db):
    """A dump of release 0.3.0 has measurements, which mongorestore sends as if they were buckets."""
    db.create_collection("readings", timeseries=SERIES)
    bucket = {"control": {"version": 1}, "data": {"_id": {"0": 1, "1": 2}, "at": {"0": AT, "1": AT}}}
    documents = [bucket, {"_id": 2, "at": AT}, {"_id": 3, "at": AT}]
    reply = db.command("insert", "system.buckets.readings", documents=documents, ordered=False)
    assert [error["index"] for error in reply["writeErrors"]] == [1] and db.readings.distinct("_id") == [1, 2, 3]
    with fails(73):
        db["system.buckets.missing"].insert_one(bucket)


def test_an_export_of_mongodbs_time_series_is_imported_on_either_side(uri, db, mongodb, tmp_path):
    theirs = stock(mongodb[1][db.name])
    waybill("export", "--uri", mongodb[0], "--db", db.name, "--out", tmp_path)
    theirs.insert_one({"at": AT})
    for side, readings in (uri, db.readings), (mongodb[0], theirs):
        waybill("import", "--uri", side, "--from", tmp_path, "--drop")
        assert by_id(readings.find()) == by_id(MEASUREMENTS) and "celsius_1" in readings.index_information()
        assert not [name for name in readings.database.list_collection_names() if "tmp." in name]


@pytest.mark.parametrize("trouble", ["no $out", "an insert", "a lost create", "no copy"])
def test_mongodb_keeps_a_whole_time_series_through_its_replacement(db, mongodb, tmp_path, trouble):
    theirs, met = stock(mongodb[1][db.name]), []
    dumped, succeeds = definition(theirs), not trouble.startswith("no")
    waybill("export", "--uri", mongodb[0], "--db", db.name, "--out", tmp_path)
    if trouble != "no $out":
        theirs.drop()
        theirs.database.create_collection("readings", viewOn="elsewhere", pipeline=[])

    def interfere(name, command, _frame):
        if succeeds and command.get("create") == "readings" and not met:
            met.append(trouble == "an insert" and theirs.insert_one({"at": AT}))
            return trouble == "a lost create"
        return not succeeds and (name == "aggregate" or command.get("createIndexes") == "readings")

    with relay(SimpleNamespace(ports=[mongodb[1].address[1]]), interfere) as uri:
        said = waybill("import", "--uri", uri, "--from", tmp_path, "--drop", succeeds=succeeds)
    if trouble == "no copy":
        [theirs] = [theirs.database[name] for name in theirs.database.list_collection_names() if f"kept as {name}" in said]
    assert by_id(theirs.find()) == by_id(MEASUREMENTS) and definition(theirs) == dumped


@pytest.mark.parametrize("live", [{}, {"timeseries": {**SERIES, "granularity": "hours"}}, {"timeseries": {"timeField": "at"}}])
def test_nothing_is_replaced_if_mongodb_cannot_overwrite_a_time_series_in_one_step(db, mongodb, tmp_path, live):
    theirs = stock(mongodb[1][db.name]).database
    theirs.depots.insert_one({"_id": "dumped"})
    waybill("export", "--uri", mongodb[0], "--db", db.name, "--out", tmp_path)
    theirs.readings.drop()
    for collection in theirs.depots, theirs.create_collection("readings", **live):
        collection.insert_one({"_id": "live", "at": AT})
    assert "drop the collection yourself" in waybill("import", "--uri", mongodb[0], "--from", tmp_path, "--drop", succeeds=False)
    assert (theirs.depots.distinct("_id"), theirs.readings.distinct("_id")) == (["dumped", "live"], ["live"])


@pytest.mark.parametrize(
    ("live", "dumped"),
    [
        ({}, {"expireAfterSeconds": 10**9}),
        ({"expireAfterSeconds": 10**9}, {}),
        ({}, {"timeseries": {**SERIES, "granularity": "hours"}}),
        ({}, {"timeseries": {"timeField": "at", "metaField": "sensor", "bucketMaxSpanSeconds": 10**6, "bucketRoundingSeconds": 10**6}}),
    ],
)
def test_mongodbs_time_series_is_not_dropped_for_options_that_can_be_changed(db, mongodb, tmp_path, live, dumped):
    theirs, measurement = mongodb[1][db.name], {"_id": 1, "at": datetime.datetime.now(datetime.UTC)}
    readings = theirs.create_collection("readings", **{"timeseries": SERIES, **dumped})
    readings.insert_one(measurement)
    before = definition(readings), list(readings.find())
    waybill("export", "--uri", mongodb[0], "--db", db.name, "--out", tmp_path)
    readings.drop()
    theirs.create_collection("readings", timeseries=SERIES, **live).insert_one({**measurement, "_id": 2})
    with relay(SimpleNamespace(ports=[mongodb[1].address[1]]), lambda _, command, __: command.get("drop") == "readings") as uri:
        waybill("import", "--uri", uri, "--from", tmp_path, "--drop")
    assert (definition(readings), list(readings.find())) == before


def test_buckets_without_metadata_are_unpacked_or_refused(uri, db, tmp_path):
    options = stock(db).options()
    waybill("export", "--uri", uri, "--db", db.name, "--out", tmp_path)
    (tmp_path / db.name / "readings.metadata.json").unlink()
    load = ["import", "--uri", uri, "--drop", "--from"]
    for source in [tmp_path / db.name / "system.buckets.readings.bson", "--collection", "readings"], [tmp_path]:
        db.readings.insert_one({"at": AT})
        waybill(*load, *source)
        assert by_id(db.readings.find()) == by_id(MEASUREMENTS) and db.readings.options()["timeseries"] == options["timeseries"]
    db.readings.drop()
    assert "make that time series first" in waybill(*load, tmp_path, succeeds=False)
    assert "readings" not in db.list_collection_names()


def test_a_migration_to_mongodb_lists_a_time_series_as_an_obstacle(uri, db, mongodb, tmp_path):
    stock(db)
    flags = ["--from", uri, "--to", mongodb[0], "--state", tmp_path, "--collection", f"{db.name}.*"]
    assert "a time series" in waybill("migrate", *flags, "--check", succeeds=False)


def test_a_migration_that_is_asked_to_stop_leaves_nothing_to_wait_for(uri, db, mongodb, tmp_path):
    db.invoices.insert_one({"_id": 1})
    with started("migrate", "--from", uri, "--to", mongodb[0], "--collection", f"{db.name}.*", "--state", tmp_path) as run:
        wait_for(run, "Following")
        assert (tmp_path / "in-flight").exists()
        run.terminate()
        assert run.wait() == -signal.SIGTERM and not (tmp_path / "in-flight").exists()


def test_a_migration_waits_for_a_stopped_runs_connections_to_a_lone_mongodb(uri, db, mongodb, tmp_path):
    db.invoices.insert_one({"_id": 1})
    flags = ["migrate", "--from", uri, "--to", mongodb[0], "--collection", f"{db.name}.*", "--state"]
    with started(*flags, tmp_path / "first") as stopped:
        wait_for(stopped, "Following")
        stopped.send_signal(signal.SIGSTOP)  # As on a machine that has failed, its connections stay open.
        os.waitpid(stopped.pid, os.WUNTRACED)
        db.invoices.insert_one({"_id": 2})
        with started(*flags, shutil.copytree(tmp_path / "first", tmp_path / "second"), "--cut-over") as cut_over:
            wait_for(cut_over, "still has a connection")
            assert mongodb[1][db.name].invoices.distinct("_id") == [1]
            stopped.kill()
            finish(cut_over)
    assert contents(mongodb[1][db.name].invoices) == contents(db.invoices)
