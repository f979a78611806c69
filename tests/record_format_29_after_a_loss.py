"""Records format_29/after_a_loss/, a second cluster that test_stored_formats.py opens. Run it as record_format.py is run.

The loss of g1 has been accepted. Every process is killed while a commit is half written, and claim replicas are moving to g3.
"""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from harness import Cluster, shard, transaction_id
from record_format import fixture_of, in_background, keys_in, park, save

AFTER_A_LOSS = fixture_of(29) / "after_a_loss"
PORT_AFTER_A_LOSS = 10029


def add_a_cent(router, keys, session=None):
    if session is None:
        session = router.start_session()
        session.start_transaction()
        # The pool would give its ID to the next.
        session._materialize()
        session._server_session.mark_dirty()
    for key in keys:
        router.freight.accounts.update_one({"_id": key}, {"$inc": {"cents": 1}}, session=session)
    return session


def lose_g1(cluster, router):
    (host,) = (group["host"] for group in router.admin.command("listShards")["shards"] if group["_id"] == "g1")
    pids = [process["pid"] for process in cluster.processes() if process.get("group") == "g1"]
    commands = [Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] for pid in pids]
    signal_all(pids, signal.SIGKILL)
    time.sleep(1)
    for command in commands:
        shutil.rmtree(command[command.index("--data-dir") + 1])
    successors = [subprocess.Popen(command, stderr=subprocess.DEVNULL).pid for command in commands]
    time.sleep(5)
    router.admin.command("addShard", host, acceptDataLoss=True)
    return successors


def stage_a_commit(routers, counter, beside, elsewhere):
    """The second increment waits for its turn behind the first, which is never decided, so the rest of it is written."""
    sessions = [add_a_cent(router, [key]) for router, key in zip(routers, elsewhere, strict=True)]
    # A counter that has changed since their snapshots is shared.
    routers[0].freight.accounts.update_one({"_id": counter}, {"$inc": {"cents": 1}})
    add_a_cent(routers[0], [counter], sessions[0])
    add_a_cent(routers[1], [counter, beside], sessions[1])
    for router in routers:
        router.admin.command("configureFailPoint", "holdBeforeSettle", mode="alwaysOn")
    park(routers[0], "holdAfterVotes", sessions[0].commit_transaction)
    sessions[1].commit_transaction()
    time.sleep(1)
    return sessions


def are_claim_replicas_moving(cluster):
    """A move begins with a change of the placement's `destinations`, and ends with one of its `holders`."""
    logs = (b"".join(map(Path.read_bytes, sorted(it.iterdir()))) for it in cluster.directory.glob("catalog-?/log"))
    return any(log.rfind(b"destinations") > log.rfind(b"holders") for log in logs)


def begin_to_add_g3(cluster, successors):
    donors = successors + [process["pid"] for process in cluster.processes() if process.get("group") in ("g0", "g2")]
    in_background(cluster.run, "add-group")
    while not are_claim_replicas_moving(cluster):
        pass
    signal_all(donors, signal.SIGSTOP)
    time.sleep(1)
    assert are_claim_replicas_moving(cluster), "the donors were stopped too late: record it again"


def signal_all(pids, signal_):
    for pid in pids:
        os.kill(pid, signal_)


def main():
    with tempfile.TemporaryDirectory() as directory:
        cluster, successors = Cluster(Path(directory), PORT_AFTER_A_LOSS), []
        try:
            settings = ["--set=test_commands=true", "--set=cache_mib=64"]
            cluster.run("up", "--detach", "--groups", 3, "--port", PORT_AFTER_A_LOSS, *settings)
            router, _ = routers = [cluster.router(number) for number in (0, 1)]
            router.admin.command("balancerStop")
            accounts = shard(router.freight.accounts)
            in_g0, in_g1 = keys_in(accounts, "g0")[:3], keys_in(accounts, "g1")[:2]
            accounts.insert_many({"_id": key, "cents": 0} for key in in_g0 + in_g1)
            writers = [add_a_cent(router, keys) for keys in ([in_g0[0], in_g1[0]], [in_g1[1]])]
            for session in writers:
                session.commit_transaction()
            successors = lose_g1(cluster, router)
            accounts.insert_many({"_id": key, "cents": 0} for key in in_g1)
            # Only their claim replicas know that these numbers have been used.
            readers = [add_a_cent(router, []) for _ in range(40)]
            for session in readers:
                accounts.find_one(in_g0[0], session=session)
                session.commit_transaction()
            writers += stage_a_commit(routers, in_g0[1], in_g0[2], in_g1)
            expected = {
                "writers": list(map(transaction_id, writers)),
                "readers": list(map(transaction_id, readers)),
                "keys": in_g0 + in_g1,
            }
            begin_to_add_g3(cluster, successors)
            pids = {process["pid"] for process in cluster.processes() if process["pid"]} - set(successors)
            signal_all([*pids, *successors], signal.SIGSTOP)
            signal_all(pids, signal.SIGKILL)
        finally:
            signal_all(successors, signal.SIGKILL)
            cluster.run("down")
        save(cluster, expected, AFTER_A_LOSS)
    os._exit(0)


if __name__ == "__main__":
    main()
