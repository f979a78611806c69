"""`waybill import` and `export` keep every byte, and say where a bad record is.

`from_mongodb` was written by MongoDB's own tools. With WAYBILL_TEST_MONGODB (a connection string) and those tools on
the PATH, the last test goes to MongoDB and back.
"""

import gzip
import os
import subprocess
from pathlib import Path

import bson
import pytest
from bson.raw_bson import RawBSONDocument
from harness import locate, shard
from pymongo import MongoClient
from tools import awkward_documents, contents, definition, waybill

pytestmark = pytest.mark.waybill_only

FROM_MONGODB = Path(__file__).parent / "from_mongodb"
ODD_NAME = "odd name/é%+.bson"


def stock(db):
    db.create_collection(ODD_NAME, validator={"_id": {"$gte": 0}}).insert_many(awkward_documents())
    db[ODD_NAME].create_index([("k", 1), ("j", -1)], sparse=True)
    db[ODD_NAME].create_index("at", expireAfterSeconds=3600)
    db.create_collection("empty")


def state(db):
    return {name: (contents(db[name]), definition(db[name])) for name in db.list_collection_names()}


@pytest.mark.parametrize("flags", [[], ["--gzip"], ["--format", "json"], ["--format", "json", "--gzip"]])
def test_a_database_goes_out_and_comes_back(uri, db, tmp_path, flags):
    stock(db)
    shard(db.many).insert_many({"_id": number, "text": "x" * 1000} for number in range(3000))
    before = state(db)
    waybill("export", "--uri", uri, "--db", db.name, "--out", tmp_path, *flags)
    db.client.drop_database(db)
    waybill("import", "--uri", uri, "--from", tmp_path)
    assert state(db) == before
    assert len(set(locate(db.many, ({"_id": key} for key in range(50))))) > 1


def test_what_mongodb_wrote_is_read(uri, db):
    expected = db.client[db.name + "_expected"]
    stock(expected)
    waybill("import", "--uri", uri, "--from", FROM_MONGODB / "shop", "--db", db.name)
    assert state(db) == state(expected)
    waybill("import", "--uri", uri, "--from", FROM_MONGODB / "canonical.json", "--db", db.name)
    assert contents(db.canonical) == contents(expected[ODD_NAME])
    db.client.drop_database(expected)


def test_one_collection_goes_through_a_pipe(uri, db):
    into = ["import", "--uri", uri, "--from", "-", "--db", db.name, "--collection", "things"]
    waybill(*into, "--shard-key", '{"n": "hashed"}', given='{"n": 1}\n\n{"n": 5000000000, "_id": 1.5}')
    said = waybill("export", "--uri", uri, "--out", "-", "-d", db.name, "-c", "things", "--query", '{"n": {"$gt": 1}}')
    assert said.splitlines()[0] == '{"_id":{"$numberDouble":"1.5"},"n":{"$numberLong":"5000000000"}}'
    assert db.things.count_documents({}) == 2


def test_each_bad_line_is_reported_with_its_position(uri, db, tmp_path):
    lines = ['{"_id": 1}', '{"_id": 2,', "", '{"_id": 1}', "[1]", '{"_id": {"$oid": "z"}}', "[" * 99_999, '{"_id": 3}']
    path = tmp_path / "things.jsonl"
    path.write_text("\n".join(lines))
    said = waybill("import", "--uri", uri, "--from", path, "--db", db.name, succeeds=False)
    for number in (2, 4, 5, 6, 7):
        assert f"things.jsonl, line {number} (byte {sum(len(line) + 1 for line in lines[: number - 1])})" in said
    assert "E11000" in said and "5 items" in said and sorted(db.things.distinct("_id")) == [1, 3]

    said = waybill("import", "--uri", uri, "--from", path, "--db", db.name, "--drop", "--stop-on-error", succeeds=False)
    assert "line 2 (byte 11)" in said and sorted(db.things.distinct("_id")) == [1, 3]
    db.things.drop()
    said = waybill("import", "--uri", uri, "--from", path, "--db", db.name, "--stop-on-error", succeeds=False)
    assert "line 2 (byte 11)" in said and db.things.distinct("_id") == [1]


def test_bad_bson_is_reported_with_its_position(uri, db, tmp_path):
    documents = [bson.encode({"_id": number, "a": "text"}) for number in range(4)]
    documents[1] = documents[1].replace(b"text", b"\xff\xff\xff\xff")
    (tmp_path / "cut.bson").write_bytes(b"".join(documents)[:-3])
    said = waybill("import", "--uri", uri, "--from", tmp_path / "cut.bson", "--db", db.name, succeeds=False)
    assert "document 2 (byte 26): a string" in said and "document 4 (byte 78): it is cut short" in said
    assert sorted(db.cut.distinct("_id")) == [0, 2]

    (tmp_path / "torn.bson.gz").write_bytes(gzip.compress(documents[0])[:-4])
    said = waybill("import", "--uri", uri, "--from", tmp_path / "torn.bson.gz", "--db", db.name, succeeds=False)
    assert "torn.bson.gz, document" in said


def test_a_document_that_json_would_change_is_reported(uri, db, tmp_path):
    db.things.insert_many([{"_id": 1}, {"_id": 2, "a": {"$numberInt": "7"}}])
    said = waybill("export", "--uri", uri, "-d", db.name, "-c", "things", "-o", tmp_path / "a.json", succeeds=False)
    assert "_id 2: JSON cannot hold it" in said


def test_a_repeated_field_is_refused_and_never_lost(uri, db, tmp_path):
    both = bson.encode({"n": {"$gt": 0}, "m": {"$lt": 9}}).replace(b"\x03m\0", b"\x03n\0")
    db.command("create", "checked", validator=RawBSONDocument(both))
    db.plain.insert_one({})
    said = waybill("export", "--uri", uri, "-d", db.name, "-o", tmp_path, succeeds=False)
    assert f"the metadata of {db.name}.checked: it repeats a field's name" in said
    assert [path.name for path in (tmp_path / db.name).glob("*.metadata.json")] == ["plain.metadata.json"]

    (tmp_path / "in.json").write_text('{"_id": 1, "a": [{"n": 1, "n": 2}]}\n{"_id": 2}\n')
    said = waybill("import", "--uri", uri, "-d", db.name, "-c", "read", "--from", tmp_path / "in.json", succeeds=False)
    assert "line 1" in said and 'the field "n" is repeated' in said
    assert db.read.find_one({"_id": 1}) is None


@pytest.mark.skipif("WAYBILL_TEST_MONGODB" not in os.environ, reason="needs MongoDB and its tools")
@pytest.mark.parametrize("flags", [[], ["--gzip"]])
def test_data_comes_from_mongodb_and_goes_back(uri, db, tmp_path, flags):
    def tool(name, *arguments):
        subprocess.run([name, "--uri", os.environ["WAYBILL_TEST_MONGODB"], *map(str, arguments)], check=True)

    with MongoClient(os.environ["WAYBILL_TEST_MONGODB"]) as mongodb:
        theirs = mongodb[db.name]
        stock(theirs)
        theirs["é" * 100].insert_many({"_id": number, "text": "x" * 1000} for number in range(30_000))
        before = state(theirs)
        tool("mongodump", "--db", db.name, "--out", tmp_path / "theirs", *flags)
        waybill("import", "--uri", uri, "--from", tmp_path / "theirs")
        assert state(db) == before

        mongodb.drop_database(theirs)
        waybill("export", "--uri", uri, "--db", db.name, "--out", tmp_path / "ours", *flags)
        tool("mongorestore", "--dir", tmp_path / "ours", *flags)
        assert state(theirs) == before

        waybill("export", "--uri", uri, "--db", db.name, "--collection", ODD_NAME, "--out", tmp_path / "ours.json")
        tool("mongoimport", "--db", db.name, "--file", tmp_path / "ours.json")
        # mongoimport makes Go's NaN, whose spare bits differ.
        go_nan, nan = b"\1\0\0\0\0\0\xf8\x7f", b"\0\0\0\0\0\0\xf8\x7f"
        assert sorted(document.replace(go_nan, nan) for document in contents(theirs.ours)) == before[ODD_NAME][0]

        direct = ["--uri", os.environ["WAYBILL_TEST_MONGODB"]]
        waybill("export", *direct, "--db", db.name, "--out", tmp_path / "direct")
        before = state(theirs)
        waybill("import", *direct, "--from", tmp_path / "direct", "--drop")
        assert state(theirs) == before
        mongodb.drop_database(theirs)
