"""If changes are being recorded, a vouched group serves nothing for as long as one of its transactions is in doubt, and so while any other group of that transaction is down.

A stream has been opened once, as an archiver's is. A power cut catches a transaction that is prepared in g0 and also wrote to g1. Two members of g0 return on their own,
current disks, and are vouched for; g1 is still down. A collection that is only in g0, and that the transaction never touched, can be neither read nor written until g1 is back.
With CONTROL=1 no stream was ever opened, and g0 serves at once.

Promises broken: P5, P40 and P55; docs/operate/runbooks.md, "After a vouching": a data group needs only the catalog. It is `vouched_group_serves_nothing_while_another_group_is_down` again.

Cause: `reconcile_in`, in crates/router/src/ddl/vouching/mod.rs, awaits `resume_recording`. `turn_on`, in crates/shard/src/serve/changes.rs, begins no history until
every earlier prepare is decided. 0.3.0 did not reconcile."""
import contextlib
import os
import signal
import threading
import time

from _cluster import Cluster, ClusterError, paused, require, run, shard_by_range
from _disks import takes_a_write
from _members import latest
from _streams import IS_CONTROL, outcome

PATIENCE_S = 15


def is_vouched(cluster, node):
    with contextlib.suppress(ClusterError):
        cluster.cli("vouch", node["name"], "--accept-data-loss")
        return True
    return latest(cluster, node)["state"] in ("primary", "backup")


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        client, g0, g1 = cluster.client(), cluster.nodes("g0"), cluster.nodes("g1")
        shard_by_range(client, "freight.stock", "_id", 1)
        client.freight.pallets.insert_one({})
        client.admin.command("moveCollection", "freight.pallets", toShard="g0")
        if not IS_CONTROL:
            client.watch().close()
        session = client.start_session()
        session.start_transaction()
        for id in (0, 1):
            client.freight.stock.insert_one({"_id": id}, session=session)
        with paused([node["pid"] for node in g1], missing_ok=True):
            threading.Thread(target=outcome, args=[session.commit_transaction], daemon=True).start()
            time.sleep(1)
            for node in g0 + g1:
                os.kill(node["pid"], signal.SIGKILL)
        require(lambda: not any(latest(cluster, node)["pid"] for node in g0 + g1), "the nodes to go")
        for node in g0[:2]:
            os.remove(node["mark_file"])
            cluster.cli("start", node["name"])
        for node in g0[:2]:
            require(lambda node=node: is_vouched(cluster, node), "a rebooted member to be vouched for")
        cluster.primary("g0")
        serves = takes_a_write(client, PATIENCE_S)
        for node in g1:
            cluster.cli("start", node["name"])
        return not serves, f"g0 took a write within {PATIENCE_S} s while g1 was down: {serves}; once g1 was back: {takes_a_write(client, 30)}"


run(finding)
