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
