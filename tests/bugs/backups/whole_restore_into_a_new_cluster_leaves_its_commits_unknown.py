"""In a new cluster, a whole restore leaves its backup's commits unknown for good, if an older backup was tried there in between.

After a disaster the operator restores Tuesday's backup into a new cluster, tries Monday's, and goes back to Tuesday's. Every write of a transaction from between
the two is there, and its status is `OutcomeUnknown`. In the cluster that the backups were taken of, the same steps end with `committed`.

Promises: P108; a commit is unknown "until an earlier backup that has it is restored in full" (docs/operate/backups.md); "A whole restore calls its backup's commits
`committed`, whatever other restores had made of them" (CHANGELOG.md).

Cause: `unmark_all` in crates/backup/src/backup/outcomes.rs does nothing unless `are_of_this_cluster`, though the marks were made here.

With CONTROL=1 Monday's is restored first.
"""
from _backups import IS_CONTROL, back_up, restore
from _by_hand import Session, is_applied
from _cluster import run
from _losses import settled_status
from _streams import two_clusters


def finding():
    with two_clusters() as (old, new):
        old.client().shop.invoices.insert_one({})
        monday, session = back_up(old, "monday"), Session(old)
        assert is_applied(session.start(0, "shop", {"insert": "invoices", "documents": [{"_id": "later"}]})) and is_applied(session.end(0, "commit"))
        tuesday = back_up(old, "tuesday")
        for folder in (monday, tuesday, tuesday) if IS_CONTROL else (tuesday, monday, tuesday):
            assert restore(new, folder, "--drop").returncode == 0
        client = new.client()
        assert client.shop.invoices.find_one("later")
        status = settled_status(client, session.lsid, session.number)
        return status != "committed", f"the last restore brought back the transaction's write, and its status is {status}"


run(finding)
