"""Names that MongoDB keeps for itself, and databases whose names differ only in case."""

import pytest
from harness import as_a_tool, fails, ids, shard

DATABASE_DIFFER_CASE = 13297


def ways_to_make(collection, source):
    database, admin = collection.database, collection.database.client.admin

    def in_a_transaction():
        with database.client.start_session() as session:
            session.with_transaction(lambda session: collection.insert_one({}, session=session))

    return [
        lambda: collection.insert_one({}),
        lambda: collection.update_many({}, {"$set": {"n": 1}}, upsert=True),
        in_a_transaction,
        lambda: database.command("create", collection.name),
        lambda: database.command("create", collection.name, viewOn="others"),
        lambda: collection.create_index("n"),
        lambda: shard(collection),
        lambda: admin.command("renameCollection", source.full_name, to=collection.full_name),
    ]


@pytest.mark.waybill_only
def test_nothing_new_takes_a_reserved_name(client, db):
    db.things.insert_one({})
    twin = client[db.name.upper()]
    for collection, code in [
        (client.local.notes, 20),
        (db["system.indexes"], 73),
        (twin.things, DATABASE_DIFFER_CASE),
        (client.Admin.things, DATABASE_DIFFER_CASE),
    ]:
        for make in ways_to_make(collection, db.things):
            with fails(code):
                make()
        assert collection.name not in collection.database.list_collection_names()
    for stage in ({"$out": {"db": twin.name, "coll": "things"}}, {"$merge": {"into": {"db": twin.name, "coll": "things"}}}):
        with fails(DATABASE_DIFFER_CASE):
            db.things.aggregate([stage])
    db["system.js"].insert_one({"_id": "kept"})


def test_a_spelling_is_found_among_similar_names_and_is_free_once_dropped(client, db):
    names = [f"{db.name}{ending}" for ending in ("Éa", "Éa-2", "ÉB", "ÉAs", "éaa", "a")]
    for name in names:
        client[name].create_collection("things")
    for name in names:
        with fails(DATABASE_DIFFER_CASE):
            client[name.swapcase()].create_collection("things")
    for name in names:
        client.drop_database(name)
        client[name.swapcase()].create_collection("things")
        client.drop_database(name.swapcase())


def test_the_oplog_is_never_read_as_empty(client):
    oplog = client.local["oplog.rs"]
    for read in (oplog.find_one, oplog.estimated_document_count, lambda: oplog.count_documents({}), lambda: oplog.distinct("ts")):
        with fails(20):
            read()


@pytest.mark.waybill_only
def test_what_has_a_reserved_name_already_stays_in_use(client, db):
    for old in (client.local[db.name], db["system.notes"]):
        as_a_tool(old.database, {"create": old.name})
        old.insert_one({"_id": 1})
        old.create_index("n")
        assert ids(old.find()) == [1]
        client.admin.command("renameCollection", old.full_name, to=f"{db.name}.rescued", dropTarget=True)
        assert ids(db.rescued.find()) == [1]
    as_a_tool(client.local, {"create": db.name, "viewOn": "others"})
    assert client.local[db.name].find_one() is None
    client.local[db.name].drop()
