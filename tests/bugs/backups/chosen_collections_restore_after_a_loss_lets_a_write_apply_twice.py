"""After a group's loss, `restore --collection` brings back the effect of a retryable write, and a late copy of that write is then applied a second time.

A retryable `$inc` adds 100 to an invoice, and a backup is taken. The write's router is killed, and the cluster's only group is lost. The operator drops the
emptied collection, and restores it with `--collection`. The invoice has its 100 again. The write is then sent again under its number, and the invoice has 200.
This is not retry_known_only_to_a_dead_router_runs_again.py: here the first effect is back, and the backup has the number.

Promises: P32, P58, and "Restoring that group's backup first bars every write that the backup holds" (docs/reference/guarantees.md); P108, that a restored write never runs again.

Cause: after a loss, a partial restore sends only `Sent::Spared` (crates/backup/src/backup/outcomes.rs), which leaves out every document that is not `certain`.
Among those is the `o` that says how sessions are named, and without it `visit_namesakes` (crates/router/src/replays/outcomes.rs) finds no session.
With `--drop`, `announce_erasure` happens to supply it. The outcomes that are only possible are left out as well, and `bar_repeats` is not called.

With CONTROL=1 the restore has no `--collection`. Release 0.3.0 refuses the late copy.
"""
import contextlib

from _backups import IS_CONTROL, back_up, last_line, restore
from _by_hand import Session, is_applied
from _cluster import Cluster, run
from _losses import lose
from _members import kill
from _outages import through

CHARGE = {"update": "invoices", "updates": [{"q": {"_id": 1}, "u": {"$inc": {"cents": 100}}}]}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client, session, router = through(cluster, 1), Session(cluster), cluster.routers()[0]
        client.freight.invoices.insert_one({"_id": 1, "cents": 0})
        assert is_applied(session.numbered(0, "freight", CHARGE))
        backup = back_up(cluster)
        kill(cluster, router)
        cluster.cli("start", router["name"])
        lose(cluster, client, "g0", stack)
        through(cluster, 0).freight.invoices.drop()
        done = restore(cluster, backup, *([] if IS_CONTROL else ["--collection", "freight.invoices"]))
        assert done.returncode == 0, last_line(done)
        session.send(0, "freight", {"find": "invoices"})
        again = session.numbered(0, "freight", CHARGE)
        cents = client.freight.invoices.find_one()["cents"]
        return cents != 100, f"the late copy was {'applied' if is_applied(again) else 'refused'}, and one charge of 100 has left {cents} cents"


run(finding)
