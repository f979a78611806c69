"""A lost group cannot be formed again if two of its members have been replaced, and the lists in `--members` are still old. Nothing says that the lists are the trouble.

Members 2 and 3 are replaced in turn, as docs/operate/repair.md says: each new node gets "the old node's flags, with its own address in the old one's place". Member 1 is on every list.
All three disks are then lost, and the runbook's `--new-group` is added to each node's usual flags. Each replacement waits for "an answer from" the other, which is running.
Without `--new-group` both wait for "a primary to accept it as a member", and vouching for member 1 is refused.

Promises: docs/operate/repair.md, that "a process that starts with an old list needs just one of its addresses to be a running member still"; the runbook for three lost disks (docs/operate/runbooks.md).
It is a variation of replacement_is_told_to_add_the_flag_that_it_has, and no regression: 0.3.0 cannot form a group again with any replacement.

Cause: neither replacement has the other's address, and with the membership lost, member 1 does not pass them on. The gate needs a message from every peer,
and so does `stop_applying_if_group_is_lost` (replica/src/refounding.rs).

With CONTROL=1 the second replacement's list has the first's address.
"""
import contextlib
import shutil

from _cluster import Cluster, poll, run
from _disks import IS_CONTROL, machine_with_the_name_of, status_of
from _members import ByHand, command_of, flag, kill, require, with_flags


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        nodes = cluster.nodes("g0")
        commands = [command_of(node) for node in nodes]
        with contextlib.ExitStack() as replacements:
            for place in (1, 2):
                old, listed = flag(commands[place], "--listen"), flag(commands[place - 1 if IS_CONTROL else place], "--members")
                new = stack.enter_context(machine_with_the_name_of(cluster, nodes[place], commands[place], 200 + place))
                commands[place] = [*with_flags(new, members=listed.replace(old, flag(new, "--listen"))), "--replaces", old]
                require(replacements.enter_context(ByHand(commands[place])).is_ready, "a replacement to catch up")
            kill(cluster, nodes[0])
        for command in commands:
            shutil.rmtree(flag(command, "--data-dir"))
        members = [stack.enter_context(ByHand([*command, "--new-group"])) for command in commands]
        if poll(lambda: all(member.is_ready() for member in members), 15):
            return False, "the group was formed again"
        waits = [status_of(command).get("waiting_for") for command in commands]
        return "--members" not in str(waits), f"after 15 s the group has not formed; its members wait for {waits}"


run(finding)
