"""A vouched catalog forgets a group that 0.3.0 added, and an acknowledged commit there is called `aborted`, even once the upgrade is finalised.

One member of the catalog stops. Under 0.3.0 a group is added, and takes the whole of a collection, in which a transaction commits. The cluster
is upgraded, the catalog's other two disks are lost, and the operator vouches for the old one.

Cause: 0.3.0 told no group of another's joining, and a router took groups that name no other for proof that none is missing.

With CONTROL=1 the group is added after the upgrade.
"""
import contextlib

from _by_hand import Session, is_applied
from _cluster import BINARY, poll, run
from _members import kill
from _streams import IS_CONTROL
from _survivors import Survivors
from _upgrades import OLD, old_cluster


def status(session, router):
    """None unless it is settled: a router may wait, or say that it cannot tell."""
    with contextlib.suppress(TimeoutError):
        return None if (said := session.status(router)) == "pending" else said


def upgrade_all_that_run(cluster):
    running = [process for process in cluster.processes() if process["pid"]]
    cluster.down()
    cluster.binary = BINARY
    for process in running:
        cluster.cli("start", process["name"])


def commit_in_a_new_group(cluster, session):
    cluster.cli("add-group")
    with cluster.client() as client:
        client.admin.command("balancerStop")
        for name in (f"pallets{number}" for number in range(20)):
            client.freight.create_collection(name)
            if client.freight.command("locate", name, keys=[{"_id": 1}])["groups"] == ["g2"]:
                assert is_applied(reply := session.start(0, "freight", {"insert": name, "documents": [{"_id": 1}]})), reply
                assert is_applied(reply := session.end(0, "commit")), reply
                return
    raise AssertionError("no collection began in the new group")


def finding():
    with old_cluster(groups=2, cache_mib=64) as cluster:
        cluster.binary, session = OLD, Session(cluster)
        survivors = Survivors(cluster, ["catalog"])
        steps = [lambda: commit_in_a_new_group(cluster, session), lambda: upgrade_all_that_run(cluster)]
        for step in steps[::-1] if IS_CONTROL else steps:
            step()
        kill(cluster, *cluster.routers())
        survivors.lose_the_other_disks()
        survivors.vouch("catalog")
        for router in cluster.routers():
            cluster.cli("start", router["name"])
        cluster.client().admin.command("ping")
        statuses = [poll(lambda: status(session, 0), 10)]
        cluster.cli("finalize")
        statuses.append(poll(lambda: status(session, 1), 10))
        return "aborted" in statuses, f"before and after finalize, an acknowledged commit is called {statuses}"


run(finding)
