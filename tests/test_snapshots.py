"""What cannot be read at a snapshot, or undone with a transaction, is refused there."""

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
