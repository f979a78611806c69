"""Just after `restore --lost-group`, a transaction whose writes it has put back is said to have aborted, with `TransientTransactionError`.

A transaction charges 100 and commits. A backup is taken, its router is killed, and the only group is lost and restored. In the second before a router
has read the restore's old numbers, the client sends the transaction again under its own number. The statement and the commit both get `NoSuchTransaction`
with that label, so the client charges again under a new number. The script pauses the router to keep within that second. The control waits instead,
and gets no such label. No stock driver sends a transaction again under its number.

Promise broken (docs/reference/guarantees.md): P4, by which that label, like `aborted`, is never said of an ID that has committed.

Cause: `make_old` (crates/router/src/write/after_loss.rs) bars the numbers in the groups, "since a router may be slow to hear". But such a router wins the
claim from the empty claim replicas, and takes the group's refusal for the abort of a first run."""
import contextlib
import time

from _backups import IS_CONTROL, back_up, last_line, restore
from _by_hand import Session, is_applied
from _cluster import Cluster, paused, run
from _losses import lose
from _members import kill
from _outages import through

CHARGE = {"update": "invoices", "updates": [{"q": {"_id": 1}, "u": {"$inc": {"cents": 100}}}]}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client, session, router = through(cluster, 1), Session(cluster), cluster.routers()[0]
        client.freight.invoices.insert_one({"_id": 1, "cents": 0})
        assert is_applied(session.start(0, "freight", CHARGE)) and session.end(0, "commit")["ok"] == 1
        backup = back_up(cluster)
        kill(cluster, router)
        cluster.cli("start", router["name"])
        lose(cluster, client, "g0", stack)
        time.sleep(4)
        through(cluster, 0).freight.invoices.insert_one({"_id": 2})
        cluster.uri, catalog = f"mongodb://127.0.0.1:{cluster.port + 1}/", [node["pid"] for node in cluster.nodes("catalog")]
        with contextlib.ExitStack() as slow:
            with paused([] if IS_CONTROL else [cluster.routers()[0]["pid"]]):
                done = restore(cluster, backup, "--lost-group", "g0")
                assert done.returncode == 0, last_line(done)
                slow.enter_context(paused([] if IS_CONTROL else catalog))
            time.sleep(4 if IS_CONTROL else 0)
            replies = [session.start(0, "freight", CHARGE), session.end(0, "commit")]
        assert client.freight.invoices.find_one({"_id": 1})["cents"] == 100
        is_false = any("TransientTransactionError" in reply.get("errorLabels", []) for reply in replies)
        return is_false, f"the charge is there, and its statement and commit got {[reply.get('codeName') for reply in replies]}"


run(finding)
