"""A command that an interrupted `restore --drop` had on its way calls transactions erased that committed after the restore had finished.

The restore's `markErasedOutcomes` is held up on a slow link. The operator stops the restore and runs it again, and it says `Restored`. An application then commits
a transaction, whose status is `committed`. When the old command arrives, that turns into `OutcomeUnknown` for good, though its writes are there.

Promises: P4 and P27, that a status never changes; P108 makes unknown only the commits that `--drop` erased.

Cause: `mark` in crates/backup/src/backup/outcomes.rs sends it with `Client::run`, which is for commands that do no harm however late they run. It carries no permit,
so the next run cannot make it void.

With CONTROL=1 it arrives before the second run.
"""
import socket
import subprocess
import time

from _backups import IS_CONTROL, back_up, restore
from _by_hand import Session, is_applied
from _cluster import BINARY, Cluster, poll, require, run
from _late_messages import Gate, Relay


class SlowLink(Relay):
    """A caller's hanging up arrives a little after its last message, and not in the same instant."""

    @staticmethod
    def copy(source, sink, gate):
        try:
            while data := source.recv(1 << 20):
                if gate:
                    gate.let_pass(data)
                sink.sendall(data)
            time.sleep(3)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            source.close()


def finding():
    with Cluster(groups=1) as cluster:
        invoices, gate = cluster.client().shop.invoices, Gate()
        invoices.insert_one({})
        folder, link = back_up(cluster), SlowLink(cluster.port + 10, f"127.0.0.1:{cluster.port}", gate)
        gate.shut_at(b"markErasedOutcomes")
        with subprocess.Popen([BINARY, "restore", "--uri", f"mongodb://{link.address}/", "--from", folder, "--drop"], stderr=subprocess.DEVNULL) as first:
            try:
                require(gate.has_shut.is_set, "the restore's command")
            finally:
                first.kill()
        if IS_CONTROL:
            gate.open()
            time.sleep(4)
        assert restore(cluster, folder, "--drop").returncode == 0
        session = Session(cluster)
        assert is_applied(session.start(0, "shop", {"insert": "invoices", "documents": [{"_id": "later"}]})) and is_applied(session.end(0, "commit"))
        assert session.status(0) == "committed"
        gate.open()
        time.sleep(2)
        has_changed = poll(lambda: {session.status(router) for router in (1, 0)} != {"committed"}, 3)
        question = {"transactionStatus": 1, "sessionId": session.lsid, "transactionNumber": session.number}
        replies = [session.send(router, "admin", question) for router in (0, 1)]
        assert invoices.find_one("later")
        return has_changed, f"a transaction from after the restore was `committed`; the routers now say {[it.get('status') or it['codeName'] for it in replies]}"


run(finding)
