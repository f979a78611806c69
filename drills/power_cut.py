"""Cuts the power of real file systems under a busy cluster, again and again, and audits every acknowledged write.

It exits 0 if nothing acknowledged was lost and every group came back by itself, 1 if not, and 2 if it could not tell.
WAYBILL_PORT picks the port. It needs root; tests/bugs/support/_power.py says how a cut is staged. Write buffers and the log are
small, so that flushes, compactions, truncations and the reuse of log files are all under way at each cut.
"""

import argparse
import os
import random
import shutil
import signal
import sys
import time

from drills.bugs import SCRIPTS
from drills.launcher import WAYBILL

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--rounds", type=int, default=6)
parser.add_argument("--file-system", choices=["ext4", "xfs"], default="ext4")
parser.add_argument("--log-writes", choices=["direct", "buffered"], default="direct")
parser.add_argument("--seed", default="1")
options = parser.parse_args()
ROUNDS, FILE_SYSTEM, dice = options.rounds, options.file_system, random.Random(options.seed)

# The scripts' clusters take the binary from the command line.
sys.path.insert(0, str(SCRIPTS / "support"))
sys.argv[1:] = [str(WAYBILL)]
from _cluster import run
from _power import ClusterOnDisks, Ledger, wait_for


def everything(cluster):
    cluster.cut_power(cluster.all_nodes())
    cluster.start(cluster.all_nodes())


def everything_again_while_it_starts(cluster):
    everything(cluster)
    time.sleep(dice.uniform(0, 0.8))
    everything(cluster)


def a_primary(cluster):
    primary = cluster.primary("g0")
    cluster.cut_power([primary])
    time.sleep(dice.uniform(0, 2))
    cluster.start([primary])


def two_members_while_the_third_is_down(cluster):
    """Only those two hold the latest writes."""
    laggard = dice.choice(cluster.nodes("g0"))
    os.kill(laggard["pid"], signal.SIGKILL)
    time.sleep(dice.uniform(2, 4))
    everything(cluster)


def everything_during_a_resync(cluster):
    emptied = dice.choice(cluster.nodes("g0"))
    cluster.cut_power([emptied])
    for part in ("log", "store"):
        shutil.rmtree(os.path.join(emptied["data_dir"], part))
    cluster.start([emptied])
    wait_for(lambda: "empty" not in (cluster.node(emptied["name"])["waiting_for"] or "empty"), 30, "the copy to begin")
    time.sleep(dice.uniform(0, 2.5))
    everything(cluster)


def everything_just_after_a_kill(cluster):
    """The restarted members read log files and stores that their earlier runs had not synced."""
    nodes = cluster.all_nodes()
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    cluster.start(nodes)
    time.sleep(dice.uniform(0.2, 2))
    everything(cluster)


CUTS = [everything, everything_again_while_it_starts, a_primary, two_members_while_the_third_is_down,
        everything_during_a_resync, everything_just_after_a_kill]


def finding():
    settings = {"cache_mib": 16, "log_retention_mib": 2, "disk_reserve_mib": 16, "resync_mib_per_s": 32, "history_s": 10}
    with ClusterOnDisks(groups=2, file_system=FILE_SYSTEM, log_writes=options.log_writes, **settings) as cluster:
        ledger = Ledger(cluster)
        ledger.start()
        try:
            for number in range(ROUNDS):
                cut = CUTS[number % len(CUTS)]
                time.sleep(dice.uniform(2, 5))
                cut(cluster)
                try:
                    cluster.wait_until_well()
                except TimeoutError as error:
                    return True, f"round {number}, {cut.__name__}: {error}"
                wrong = ledger.audit()
                print(f"round {number}, {cut.__name__}: {ledger.writes} writes so far, {len(wrong)} wrong", flush=True)
                if wrong:
                    return True, f"round {number}, {cut.__name__}: {wrong[:3]}"
        finally:
            ledger.stop()
        for node in cluster.nodes("g0"):
            cluster.make_primary(node["name"])
            if wrong := ledger.audit():
                return True, f"on {node['name']}'s own copy: {wrong[:3]}"
        return False, f"{ledger.writes} acknowledged writes survived {ROUNDS} rounds of power cuts on {FILE_SYSTEM}"


if __name__ == "__main__":
    run(finding)
