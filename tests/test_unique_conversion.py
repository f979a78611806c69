"""`prepareUnique`, making an index unique where it stands, and which indexes expire documents."""

from datetime import datetime

import pytest
from harness import as_a_tool, eventually, fails, shard

OLD = [{"_id": day, "at": datetime(2020, 1, day)} for day in range(1, 6)]


def change(collection, name, **option):
    return collection.database.command("collMod", collection.name, index={"name": name, **option})


def await_two_passes(db):
    db.witness.create_index("at", expireAfterSeconds=60)
    for _ in range(2):
        db.witness.insert_many(OLD)
        eventually(lambda: db.witness.count_documents({}) == 0, "a pass of expiry")


def restore_copy(collection, name, unique=False):
    index = {"key": {"at": 1}, "name": name, "unique": unique, "expireAfterSeconds": 60}
    as_a_tool(collection.database, {"createIndexes": collection.name, "indexes": [index]})


@pytest.mark.waybill_only
def test_no_client_gives_a_lifetime_to_an_index_that_is_named_like_a_copy(db):
    with fails(67):
        db.clicks.create_index("at", name="clicks.conversion", expireAfterSeconds=60)
    db.clicks.create_index("at", name="clicks.conversion")
    with fails(67):
        change(db.clicks, "clicks.conversion", expireAfterSeconds=60)
    assert "expireAfterSeconds" not in db.clicks.index_information()["clicks.conversion"]


@pytest.mark.waybill_only
def test_neither_a_hashed_index_nor_a_copy_that_an_earlier_release_left_expires_anything(db):
    db.hashed.create_index([("at", "hashed")], expireAfterSeconds=60)
    restore_copy(db.orphaned, "age.conversion", unique=True)
    restore_copy(db.swapped_and_orphaned, "at_1.conversion")
    restore_copy(db.named_and_orphaned, "age.conversion")
    for name, is_swapped in [("beside", False), ("swapped", True)]:
        db[name].create_index("at", name="age", unique=is_swapped, expireAfterSeconds=2**31 - 1)
        restore_copy(db[name], "age.conversion", unique=not is_swapped)
    names = db.list_collection_names()
    for name in names:
        db[name].insert_many(OLD)
    await_two_passes(db)
    assert {name: db[name].count_documents({}) for name in names} == dict.fromkeys(names, len(OLD))
    db.beside.drop_index("age")
    assert list(db.beside.index_information()) == ["_id_"]


def test_a_conversion_needs_no_room_for_another_index_and_leaves_cursors_open(db):
    for number in range(63):
        db.claims.create_index(f"f{number}")
    db.claims.insert_many({"f0": number} for number in range(3000))
    cursor = db.claims.find({"f0": {"$gte": 0}}, batch_size=2)
    next(cursor)
    change(db.claims, "f0_1", prepareUnique=True)
    assert change(db.claims, "f0_1", unique=True)["unique_new"]
    assert len(list(cursor)) == 2999


@pytest.mark.waybill_only
def test_a_snapshot_from_before_a_conversion_keeps_its_duplicates(db):
    db.users.create_index("login")
    db.users.insert_many([{"_id": 1, "login": "ada"}, {"_id": 2, "login": "ada"}])
    with db.client.start_session(snapshot=True) as session:
        assert db.users.count_documents({}, session=session) == 2
        db.users.delete_one({"_id": 2})
        change(db.users, "login_1", unique=True)
        for _ in range(5):
            assert len(list(db.users.find({"login": "ada"}))) == 1
        for _ in range(3):
            assert len(list(db.users.find({"login": "ada"}, session=session))) == 2


def test_prepare_unique_is_not_added_by_making_the_index_again(db):
    db.users.create_index("login")
    with fails(85):
        db.users.create_index("login", prepareUnique=True)


@pytest.mark.waybill_only
def test_a_transaction_from_before_prepare_unique_must_run_again(db):
    db.users.create_index("login")
    db.users.insert_one({"login": "bo"})
    with db.client.start_session() as session:
        session.start_transaction()
        db.users.insert_one({"login": "ada"}, session=session)
        change(db.users, "login_1", prepareUnique=True)
        db.users.insert_one({"login": "ada"})
        with fails(251, label="TransientTransactionError"):
            session.commit_transaction()
    assert db.users.count_documents({"login": "ada"}) == 1


@pytest.mark.waybill_only
def test_a_new_shard_key_makes_no_duplicate_under_prepare_unique(db):
    shard(db.pallets, {"warehouse": 1})
    name = db.pallets.create_index([("warehouse", 1), ("slot", 1)])
    db.pallets.insert_many({"warehouse": warehouse, "slot": 1} for warehouse in (0, 1))
    change(db.pallets, name, prepareUnique=True)
    with fails(11000):
        db.pallets.update_one({"warehouse": 1}, {"$set": {"warehouse": 0}})
