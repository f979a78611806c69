"""What has been aborted, or called so, leaves nothing behind."""

import pytest
from bson import Int64
from harness import fails, status
from raw import Connection, new_session

pytestmark = pytest.mark.waybill_only


@pytest.mark.parametrize("is_first", [True, False])
@pytest.mark.parametrize(
    ("database", "command"),
    [
        ("config", {"update": "settings", "updates": [{"q": {"_id": "balancer"}, "u": {"$set": {"_id": "balancer"}}}]}),
        ("config", {"update": "collections", "updates": [{"q": {"_id": "no.such"}, "u": {"$set": {"noBalance": True}}}]}),
        ("admin", {"changeSettings": {"slow_command_ms": None}}),
    ],
)
def test_a_transaction_cannot_change_the_clusters_settings(client, db, database, command, is_first):
    with client.start_session() as session:
        session.start_transaction()
        if not is_first:
            db.pallets.insert_one({}, session=session)
        with fails(263):
            client[database].command(command, session=session)


def test_a_command_that_is_no_statement_cannot_begin_a_transaction_but_may_come_within_one(client, db):
    with client.start_session() as session:
        with fails(263), session.start_transaction():
            client.admin.command("ping", session=session)
        with session.start_transaction():
            db.pallets.insert_one({}, session=session)
            client.admin.command("ping", session=session)
    assert db.pallets.count_documents({}) == 1


def test_a_write_that_was_called_aborted_makes_no_collection(cluster, client, db):
    lsid = new_session()
    assert status(client, {"sessionId": lsid, "transactionNumber": Int64(1)}) == "aborted"
    with Connection(cluster.ports[0]) as router:
        reply = router.command(db.name, {"insert": "events", "documents": [{}], "lsid": lsid, "txnNumber": Int64(1)})
    assert (reply["codeName"], db.list_collection_names()) == ("TransactionTooOld", [])


@pytest.mark.parametrize("is_defined", [False, True])
def test_an_aborted_transactions_collection_is_missing_to_every_query(client, db, is_defined):
    text, notes = {"$text": {"$search": "damaged"}}, db.notes
    db.depots.insert_many([{"name": "oslo"}, {"name": "OSLO"}])
    with client.start_session() as session:
        session.start_transaction()
        if is_defined:
            db.command("create", "notes", collation={"locale": "en", "strength": 1}, session=session)
        notes.insert_one({}, session=session)
        session.abort_transaction()
        assert list(notes.find().hint("pallet_1")) == list(notes.find(text)) == []
        assert notes.delete_many({}, hint="pallet_1").deleted_count == 0
        assert notes.update_one(text, {"$set": {"seen": True}}).matched_count == 0
        assert len(list(notes.aggregate([{"$unionWith": "depots"}, {"$group": {"_id": "$name"}}]))) == 2
        with session.start_transaction():
            assert notes.find_one(text, session=session) is None
            assert notes.delete_one(text, session=session).deleted_count == 0
    assert db.list_collection_names() == ["depots"]
    notes.insert_one({})
    with fails(27):
        notes.find_one(text)


def test_ending_a_session_through_another_router_frees_its_locks(cluster, db):
    db.pallets.insert_one({"_id": 1})
    within = {"lsid": new_session(), "txnNumber": Int64(1), "autocommit": False}
    update = {"update": "pallets", "updates": [{"q": {"_id": 1}, "u": {"$set": {"site": "oslo"}}}]}
    with Connection(cluster.ports[0]) as first, Connection(cluster.ports[1]) as second:
        assert first.command(db.name, {**update, **within, "startTransaction": True})["nModified"] == 1

        def is_freed():
            second.command("admin", {"endSessions": [within["lsid"]]})
            return second.command(db.name, {**update, "maxTimeMS": 1000}).get("n") == 1

        assert any(is_freed() for _ in range(10))
        assert first.command("admin", {"commitTransaction": 1, **within})["codeName"] == "NoSuchTransaction"
