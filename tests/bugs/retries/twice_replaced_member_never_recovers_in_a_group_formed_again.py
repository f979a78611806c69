"""A member that has been replaced twice stays `recovering` for good once its lost group is formed again, if its peers still have their first `--members`.

Member 3 moves to a second machine, and later to a third. The others' lists are to be updated "when convenient", and have not been. All three disks are then lost, and the runbook's
`--new-group` is added to each node's usual flags. The group forms and serves, and the member votes and is level. But its `/ready` never succeeds, and it says that the primary
refuses it: "member 3 is at FIRST, not at SECOND".

Promises: P144, that `/ready` tells a caught-up voter; docs/operate/repair.md, that `--replaces` may be left in place, that old lists will do, and that such a node is `recovering` only
until both others have stored its address. It is a regression of 07e3ead3, before which the member was ready at once. 0.3.0 cannot form such a group again at all.

Cause: the node applies to be named with its last `--replaces`. The new primary knows only its own `--members`, so `mistake_in` (replica/src/membership.rs) refuses it at every
heartbeat, and `membership_waits_for` keeps it `recovering` meanwhile.

With CONTROL=1 the member is replaced once.
"""
import contextlib
import shutil

from _cluster import Cluster, poll, run
from _disks import IS_CONTROL, machine_with_the_name_of, status_of
from _members import ByHand, command_of, flag, kill, require, with_flags

FORMINGS = 6


def stuck_after_forming(new, commands):
    with contextlib.ExitStack() as stack:
        for command in [new, *commands]:
            shutil.rmtree(flag(command, "--data-dir"))
        moved, *peers = (stack.enter_context(ByHand([*command, "--new-group"])) for command in [new, *commands])
        require(lambda: all(peer.is_ready() for peer in peers), "the group to form again")
        return None if poll(moved.is_ready, 12) else require(lambda: status_of(new), "the member's status")


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        *others, first = cluster.nodes("g0")
        usual, commands = command_of(first), [command_of(node) for node in others]
        holder = flag(usual, "--listen")
        with contextlib.ExitStack() as replacements:
            for host in [200] if IS_CONTROL else [200, 201]:
                new = stack.enter_context(machine_with_the_name_of(cluster, first, usual, host))
                members = flag(usual, "--members").replace(flag(usual, "--listen"), flag(new, "--listen"))
                new, holder = [*with_flags(new, members=members), "--replaces", holder], flag(new, "--listen")
                require(replacements.enter_context(ByHand(new)).is_ready, "the replacement to catch up")
            kill(cluster, *others)
        # It names itself if it happens to be the first primary.
        for _ in range(FORMINGS):
            if status := stuck_after_forming(new, commands):
                return True, f"12 s after its group formed, the member is {status['state']}, and waits for {status['waiting_for']}"
        return False, f"all three members were ready after each of {FORMINGS} formings"


run(finding)
