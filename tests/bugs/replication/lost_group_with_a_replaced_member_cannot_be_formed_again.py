"""A group in which a member was once replaced cannot be brought back by the runbook after all its disks are lost.

`--replaces` "may be left in the node's configuration", "does no harm", and `waybill cluster` always leaves it. After three lost disks,
the other two members say that they wait for "an operator to vouch for its disk", but every vouching is refused. The runbook's other way,
`--new-group`, is refused too: "a replacement joins a group; leave out --new-group", which is the wrong advice. Nothing suggests taking
`--replaces` away, and `waybill cluster` cannot do that.

Promise: docs/operate/repair.md on `--replaces`; step 5 of WaybillGroupHasNoPrimary (docs/operate/runbooks.md); after three lost disks, vouching for
any member brings the group back (CHANGELOG.md).

Cause: on an empty disk, a node with `--replaces` is an applicant (`recall_membership` in replica/src/membership.rs) until some peer
remembers its replacement. None does, so it waits for a primary, and answers no probe. server/src/config.rs refuses the two flags together.

With CONTROL=1 no member has been replaced.
"""
import contextlib
import shutil

from _backups import IS_CONTROL, waybill
from _cluster import Cluster, poll, run
from _members import ByHand, command_of, kill


def lose_disks(cluster, nodes):
    kill(cluster, *nodes)
    for node in nodes:
        shutil.rmtree(node["data_dir"])


def finding():
    with Cluster(groups=1) as cluster, contextlib.ExitStack() as stack:
        if not IS_CONTROL:
            cluster.cli("replace", "g0-a")
        nodes = cluster.nodes("g0")
        lose_disks(cluster, nodes)
        for node in nodes:
            cluster.cli("start", node["name"])

        def is_vouched(node):
            return waybill("cluster", "vouch", "--dir", cluster.dir, node["name"], "--accept-data-loss").returncode == 0

        if poll(lambda: any(map(is_vouched, nodes)), 10, every_s=1) and poll(lambda: cluster.find_primary("g0"), 20):
            return False, "a vouching brought the group back"
        commands = [command_of(node) for node in cluster.nodes("g0")]
        lose_disks(cluster, nodes)
        started = [stack.enter_context(ByHand([*command, "--new-group"])) for command in commands]
        is_formed = poll(lambda: all(node.is_ready() for node in started), 5)
        return True, f"every vouching was refused for 10 s, and --new-group {'formed' if is_formed else 'did not form'} the group"


run(finding)
