"""What cannot be read at a snapshot is refused there, and an abort undoes definitions too."""

import pytest
from pymongo.errors import OperationFailure


@pytest.mark.parametrize("read", [
    lambda db, session: db.client.config.shards.find_one(session=session),
    lambda db, session: db.client.config.shards.count_documents({}, session=session),
    lambda db, session: db.pallets.aggregate([{"$collStats": {"count": {}}}], session=session),
])
def test_a_snapshot_shows_nothing_as_it_is_now_and_takes_no_time_from_it(db, read):
    db.pallets.insert_one({"_id": "P-7"})
    with db.client.start_session(snapshot=True) as session:
        with pytest.raises(OperationFailure, match="cannot be read with read concern snapshot"):
            read(db, session)
        assert db.pallets.count_documents({}, session=session) == 1
    with db.client.start_session() as session:
        session.start_transaction()
        with pytest.raises(OperationFailure) as refusal:
            read(db, session)
        assert refusal.value.code == 263


@pytest.mark.parametrize("command", [
    {"createIndexes": "berths", "indexes": [{"key": {"vessel": 1}, "name": "vessel", "unique": True}]},
    {"create": "berths", "validator": {"vessel": "Aurora"}},
])
def test_an_aborted_transaction_leaves_no_rule_behind(db, command):
    with db.client.start_session() as session:
        session.start_transaction()
        db.command(command, session=session)
        session.abort_transaction()
    assert db.list_collection_names() == []
    db.berths.insert_many([{"vessel": "Borealis"}, {"vessel": "Borealis"}])
