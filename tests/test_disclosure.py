"""What a user can learn of documents that they may not read."""

import pytest
import test_roles as roles
from harness import fails, shard
from test_roles import refuses

cluster, client, user, holder = roles.cluster, roles.client, roles.user, roles.holder


@pytest.fixture
def directory(db):
    """A view that hides the pay, and one of the staff."""
    db.staff.insert_many([{"_id": 1, "pay": 900}, {"_id": 2, "pay": 100}, {"_id": 3, "pay": 500}])
    db.staff.create_index("pay")
    db.listed.insert_many([{"_id": 1}, {"_id": 2}])
    join = [{"$lookup": {"from": "listed", "localField": "_id", "foreignField": "_id", "as": "entry"}}, {"$unwind": "$entry"}]
    db.create_collection("directory", viewOn="staff", pipeline=[*join, {"$project": {"_id": 1}}])


def test_only_a_backup_reads_what_a_name_once_held(db, holder, user):
    db.staff.insert_one({"pay": 900})
    [group] = db.command("locate", "staff", keys=[{"_id": 1}])["groups"]
    concern = {"level": "snapshot", "atClusterTime": db.command("find", "staff")["operationTime"]}
    db.staff.rename("private")
    db.create_collection("staff", viewOn="private", pipeline=[{"$project": {"pay": 0}}])
    read = {"readSnapshot": "staff", "group": group, "readConcern": concern}
    refuses(holder(staff="find"), read)
    assert user("backup@admin")[db.name].command(read)["documents"]


def test_explain_tells_a_views_reader_no_more_than_the_query_does(db, directory, holder):
    own = holder(directory="find", copy="insert remove")

    def explained(command):
        reply = own.command("explain", command)
        del reply["executionStats"]["executionTimeMillis"], reply["operationTime"], reply["$clusterTime"]
        return reply

    assert explained({"find": "directory", "filter": {"_id": 3}}) == explained({"find": "directory", "filter": {"_id": 4}})
    for command in {"find": "directory"}, {"count": "directory"}, roles.aggregate("directory", {"$out": "copy"}):
        assert explained(command)["executionStats"]["nReturned"] == 2
    assert db.copy.find_one() is None
    assert db.command("explain", {"find": "directory"})["executionStats"]["totalDocsExamined"] == 3


def test_explain_refuses_the_bounds_that_find_does(db, directory):
    with fails(238, mentioning="min and max"):
        db.command("explain", {"find": "directory", "hint": {"pay": 1}, "min": {"pay": 200}})


def test_a_hint_gives_a_views_reader_no_hidden_order(db, directory, holder):
    own = holder(directory="find")
    assert [it["_id"] for it in db.directory.find(hint="pay_1")] == [2, 1]
    assert [it["_id"] for it in own.directory.find(hint="pay_1")] == [1, 2]
    assert [it["_id"] for it in own.directory.aggregate([], hint="pay_1")] == [1, 2]


def test_a_failed_conversion_shows_db_admin_no_key(db, user):
    db.invoices.insert_many([{"_id": f"secret {number}", "account": "secret"} for number in range(2)])
    own = user("dbAdmin")[db.name]
    own.invoices.create_index("account")
    own.command("collMod", "invoices", index={"name": "account_1", "prepareUnique": True})
    refusal = own.command("collMod", "invoices", index={"name": "account_1", "unique": True}, check=False)
    assert refusal["code"] == 359 and "secret" not in str(refusal)
    with fails(168, mentioning="$mistyped"):
        own.command("collMod", "invoices", validator={"$expr": {"$mistyped": 1}})


def test_db_admin_can_put_no_question_to_a_value(db, user):
    shard(db.invoices).insert_one({"total": [1, 2]})
    own = user("dbAdmin")[db.name]
    index = {"key": {"total": "2d"}, "name": "total"}
    refuses(own, *({"createIndexes": "invoices", "indexes": [index | it]} for it in ({"min": 0}, {"max": 9}, {"bits": 3})))
    refuses(own, {"locate": "invoices", "keys": [{"_id": 1}]})
    with fails(197):
        own.invoices.create_index("total", uniqe=True)
    own.command("createIndexes", "invoices", indexes=[index])


@pytest.mark.parametrize(
    "stages",
    [
        [{"$sort": {"pay": 1}}, {"$set": {"twice": {"$add": ["$pay", "$pay"]}}}, {"$match": {"twice": 2}}],
        [{"$unwind": "$tags"}],
        [{"$match": {"name": {"$regex": "d"}}}],
    ],
)
def test_a_costly_filter_is_never_tried_on_what_a_view_drops(db, holder, stages):
    db.staff.insert_many([{"_id": 1, "pay": 1, "name": "ada", "tags": [1]}, {"_id": 2, "pay": 9, "pages": list(range(1000))}])
    db.create_collection("directory", viewOn="staff", pipeline=stages)
    own, costly = holder(directory="find"), {"$or": [{"pay": 1}, *({"pages": {"$lt": -number}} for number in range(8000))]}
    assert [it["_id"] for it in own.directory.find(costly)] == [1]
    union = [{"$limit": 1}, {"$unionWith": {"coll": "directory", "pipeline": [{"$match": costly}, {"$skip": 0}]}}]
    assert [it["_id"] for it in own.directory.aggregate(union)] == [1, 1]
    assert own.directory.find(skip=1).to_list() == []
