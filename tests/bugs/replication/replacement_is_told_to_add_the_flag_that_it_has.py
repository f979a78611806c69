"""A lost group with a replaced member still cannot be vouched for, if the other members' `--members` have not been brought up to date.

A member is replaced across machines, as docs/operate/repair.md says: "Nothing else has to be told or restarted", and the lists are updated "when convenient". Then all three disks are lost,
and each node starts empty with its usual flags. The replacement exits, saying "to take its place, add --replaces OLD", which is the very flag that it has. The others wait for the old address.

Promise: docs/operate/repair.md on `--replaces` and old lists; after three lost disks, vouching for any member brings the group back (CHANGELOG.md).

Cause: `stop_applying_if_group_is_lost` (replica/src/membership.rs) lets it go on as if it had no `--replaces`, so `has_strayed` stops it. What would help is to update the peers' `--members`.

With CONTROL=1 the others have the new list.
"""
import contextlib
import shutil
import subprocess

from _cluster import Cluster, run
from _disks import IS_CONTROL, machine_with_the_name_of
from _members import ByHand, command_of, flag, kill, require, roles, with_flags


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        *others, old = roles(cluster)
        commands, old_command = [command_of(node) for node in others], command_of(old)
        new = stack.enter_context(machine_with_the_name_of(cluster, old, old_command))
        old_address = flag(old_command, "--listen")
        members = flag(old_command, "--members").replace(old_address, flag(new, "--listen"))
        new = [*with_flags(new, members=members), "--replaces", old_address]
        with ByHand(new) as replacement:
            require(replacement.is_ready, "the replacement to catch up")
            kill(cluster, *others)
        for command in [*commands, new]:
            shutil.rmtree(flag(command, "--data-dir"))
        for command in commands:
            stack.enter_context(ByHand(with_flags(command, members=members) if IS_CONTROL else command))
        try:
            ended = subprocess.run(new, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=8)
        except subprocess.TimeoutExpired:
            return False, "the replacement kept running"
        advice = ended.stdout.strip().splitlines()[-1].split("go on: ")[-1]
        return f"add --replaces {old_address}" in advice, f"the node with --replaces {old_address} exited: {advice}"


run(finding)
