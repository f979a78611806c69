"""`cluster restart --set tls=true`, on a running cluster with logins, restarts nothing, and leaves the launcher unable to reach any process.

It saves the setting, and then asks the processes for their status over TLS, which they do not speak yet. It waits a minute and fails.
From then on `cluster status` shows no primary in a healthy cluster. `restart --set tls=false` waits in the same way before it saves, and since
d2ce74ab `up --set tls=false` is refused. That leaves stopping the whole cluster, or editing its file. CONTROL=1 changes `cache_mib` instead.

Promise broken: CHANGELOG.md, "`cluster up` and `cluster restart` refuse to turn certificates on or off while the cluster runs".

Cause: only `bring_up` checks `auth` and `tls`. `change_settings`, in crates/waybill/src/cluster/layout.rs, asks only whether there are secrets at all."""
import contextlib
import subprocess

from _cluster import BINARY, poll, run
from _logins import GuardedCluster
from _roles import IS_CONTROL


def finding():
    with GuardedCluster() as cluster:
        def launcher(verb, *arguments):
            with contextlib.suppress(subprocess.TimeoutExpired):
                return subprocess.run([BINARY, "cluster", verb, "--dir", cluster.dir, *arguments], capture_output=True, timeout=10).returncode

        launcher("restart", "g0-a", "--set", "cache_mib=64" if IS_CONTROL else "tls=true")
        is_deaf = not poll(lambda: cluster.find_primary("catalog"), 3)
        undoing = launcher("up", "--detach", "--set", "tls=false")
        cluster.root.freight.orders.insert_one({})
        return is_deaf, f"the cluster serves, and its status shows {'no' if is_deaf else 'a'} primary; `up --set tls=false` exits {undoing}"


run(finding)
