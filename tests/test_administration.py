"""Collections, databases, what tools ask on connecting, and the refusal of everything that Waybill lacks."""

import pytest
from harness import Cluster, fails
from pymongo import MongoClient
from pymongo.collation import Collation
from pymongo.server_api import ServerApi


def test_collections_and_databases_come_and_go(client, db):
    db.create_collection("made")
    db.implied.insert_one({})
    assert sorted(db.list_collection_names()) == ["implied", "made"]
    assert [found["type"] for found in db.list_collections(filter={"name": "made"})] == ["collection"]
    assert db.name in client.list_database_names()
    db.implied.drop()
    db.never_made.drop()
    assert db.list_collection_names() == ["made"]
    assert db.implied.find_one() is None
    client.drop_database(db)
    assert db.name not in client.list_database_names()


def test_bad_names_are_refused(db):
    for name in ["", "a$b", "a\0b"]:
        with fails(73):
            db.command("insert", name, documents=[{}])


def test_what_tools_ask_on_connecting(client):
    assert client.server_info()["versionArray"][0] >= 6
    assert client.admin.command("getParameter", 1, featureCompatibilityVersion=1)["featureCompatibilityVersion"]
    assert client.admin.command("connectionStatus")["authInfo"]["authenticatedUsers"] == []
    assert client.admin.command("serverStatus")["connections"]["current"] >= 1
    assert "log" in client.admin.command("getLog", "startupWarnings")
    assert "parsed" in client.admin.command("getCmdLineOpts")
    assert "system" in client.admin.command("hostInfo")
    assert "find" in client.admin.command("listCommands")["commands"]


@pytest.mark.parametrize("compressor", ["snappy", "zlib", "zstd"])
def test_compression(uri, db, compressor):
    with MongoClient(uri, compressors=compressor, server_api=ServerApi("1")) as client:
        assert client.admin.command("hello", compression=["lzma", compressor])["compression"] == [compressor]
        client[db.name].things.insert_one({"_id": 1, "text": "pallet " * 10_000})
        assert client[db.name].things.find_one()["text"] == "pallet " * 10_000


def test_unknown_commands_and_fields_are_named(db):
    with fails(59, mentioning="frobnicate"):
        db.command("frobnicate")
    with fails(40415, mentioning="filtre"):
        db.command("find", "things", filtre={})
    with fails(14, mentioning="filter"):
        db.command("find", "things", filter=7)


UNSUPPORTED = {
    "backwards": lambda db: db.things.find_one(collation=Collation("nb", backwards=True)),
    "returnKey": lambda db: db.things.find_one(return_key=True),
    "clusteredIndex": lambda db: db.create_collection("readings", clusteredIndex={"key": {"_id": 1}, "unique": True}, expireAfterSeconds=1),
    "text": lambda db: db.things.create_index([("notes", "text")], unique=True),
    "$where": lambda db: db.things.find_one({"$where": "true"}),
}


@pytest.mark.waybill_only
@pytest.mark.parametrize("feature", UNSUPPORTED)
def test_a_missing_feature_is_refused_by_name(db, feature):
    db.things.insert_one({})
    with fails(238, mentioning=feature):
        UNSUPPORTED[feature](db)


@pytest.mark.waybill_only
def test_fail_points_are_off_by_default():
    with Cluster.running(groups=1, test_commands=False) as cluster, MongoClient(cluster.uri) as client, fails(59):
        client.admin.command("configureFailPoint", "failCommand", mode="off")


@pytest.mark.waybill_only
@pytest.mark.parametrize("command", ["dropAllUsersFromDatabase", "balancerStart", "balancerStop"])
@pytest.mark.parametrize("value", [0, False, "other"])
def test_a_command_that_takes_no_value_refuses_one(client, command, value):
    with fails(2, mentioning=command):
        client.admin.command(command, value)
