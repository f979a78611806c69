"""Restoring a copy of one collection under another name turns a whole transaction's status from `committed` to `OutcomeUnknown`, which no restore takes back.

An operator goes back to Monday's backup, and Wednesday's is taken in that state. The operator then restores Tuesday's, whose transaction is `committed` again.
To see what was written on Wednesday, they restore that collection beside the live one. The transaction is now unknown, even after Tuesday's is restored once more.

Promises: P108; "A restore that only adds collections changes no status", and "until an earlier backup that has it is restored in full" (docs/operate/backups.md).

Cause: `Outcomes::restore` in crates/backup/src/backup/outcomes.rs brings the backup's marks of erasure with even a partial restore, and `marks_made_good_by` in
crates/router/src/replays/erasure.rs never takes back a mark that came with a backup.

With CONTROL=1 the copy is of Monday's.
"""
from _backups import IS_CONTROL, back_up, restore
from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _losses import settled_status


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client, session = cluster.client(), Session(cluster)

        def status_after(*options):
            assert restore(cluster, *options).returncode == 0
            return settled_status(client, session.lsid, session.number)

        client.shop.invoices.insert_one({})
        monday = back_up(cluster, "monday")
        assert is_applied(session.start(0, "shop", {"insert": "invoices", "documents": [{"_id": "later"}]})) and is_applied(session.end(0, "commit"))
        tuesday = back_up(cluster, "tuesday")
        status_after(monday, "--drop")
        wednesday = back_up(cluster, "wednesday")
        copy = (monday if IS_CONTROL else wednesday, "--collection", "shop.invoices", "--rename", "shop.invoices=shop.before")
        statuses = [status_after(tuesday, "--drop"), status_after(*copy), status_after(tuesday, "--drop")]
        assert client.shop.invoices.find_one("later")
        return set(statuses) != {"committed"}, f"after Tuesday's backup, the copy, and Tuesday's again, the status is {statuses}"


run(finding)
