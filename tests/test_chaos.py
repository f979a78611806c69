"""Short runs of the chaos drill, on real processes."""

import json
import subprocess
import sys
import warnings

from drills.launcher import REPOSITORY

FAULTS = [
    "kill_primary",
    "kill_router",
    "pause_router",
    "cut_primary_from_peers",
    "lagging_backup_and_old_disk",
    "reboot_group",
]
RESHAPING_FAULTS = [
    "replace_live_member",
    "restart_group_in_turn",
    "replace_dead_member",
    "kill_each_new_primary",
    "pause_router_across_moves",
]


def test_the_promises_hold_under_faults():
    run_drill("--seed", "1", "--seconds", "25", "--port", "30690", "--faults", *FAULTS)


def test_the_promises_hold_while_the_cluster_is_reshaped():
    run_drill("--reshape", "--seed", "1", "--seconds", "10", "--port", "30680", "--faults", *RESHAPING_FAULTS)


def run_drill(*arguments):
    run = subprocess.run(
        [sys.executable, "-m", "drills.chaos", *arguments], cwd=REPOSITORY, stdout=subprocess.PIPE, text=True
    )
    assert run.returncode == 0, run.stdout
    summary = json.loads(run.stdout.splitlines()[-1])
    assert summary["violations"] == 0
    for fault, reason in summary["skipped"].items():
        warnings.warn(f"the chaos drill skipped {fault}: {reason}", stacklevel=1)
