"""An old machine takes its place back from a running successor, if it starts together with a peer while the primary is silent.

A new machine has taken a frozen member's name, and has caught up. The primary goes silent, and the other two serve. The old machine's
process and the third member's then restart together. The old one turns the new one out, and then waits for the silent member. So a group
with two sound members takes no writes until that returns.

Promises: P34, P43, and docs/operate/deploying.md: the old machine "is not heeded, and waits for as long as the new one runs".

Cause: `ask_if_running` (replica/src/disk_generation.rs) says that a rival has stopped, without asking it, if `active_at` is `None`, as
it is after a start. A fresh run of the old machine has heard of no contest, so that one answer lets it raise its claim.

With CONTROL=1 the old machine stays off.
"""
import os
import signal
import time

from _cluster import Cluster, paused, run
from _disks import IS_CONTROL, machine_with_the_name_of, status_of, takes_a_write
from _members import ByHand, await_caught_up, command_of, kill, require, roles
from _survivors import restart


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        client.freight.pallets.insert_one({})
        primary, old, third = roles(cluster)
        old_command = command_of(old)
        os.kill(old["pid"], signal.SIGSTOP)
        with machine_with_the_name_of(cluster, old, old_command) as command, ByHand(command) as new:
            require(new.is_ready, "the new machine to catch up")
            kill(cluster, old)
            for attempt in range(1, 6):
                with paused([primary["pid"]]):
                    restart(cluster, *([third] if IS_CONTROL else [old, third]))
                    time.sleep(2)
                    if not takes_a_write(client, 15):
                        return True, f"at try {attempt}, no write for 17 s; the new machine waits for {status_of(command).get('waiting_for')}"
                await_caught_up(cluster, primary, third)
        return False, "writes were served at each of five tries"


run(finding)
