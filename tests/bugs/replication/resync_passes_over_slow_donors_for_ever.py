"""A resync never begins if every donor is slow to make a checkpoint, and `election_timeout_ms` has been raised.

In a group of five with a timeout of 1.5 s, each checkpoint takes 9 s. The member in need asks each donor for 7.5 s, and comes back to it
22.5 s later. By then the donor has discarded its finished checkpoint, and begins another. Among three it takes a timeout above 4 s.
Format 30 waited for the first donor.

Promise: P43, a member with an empty or old disk catches up unaided (docs/reference/guarantees.md).

Cause: `PreparingCheckpoint` no longer counts as progress. `DONOR_SILENCE` (replica/src/resync.rs) is in election timeouts and never
grows, while `IDLE_MAX` (donor.rs) is a fixed 20 s.

It needs `cc`, for a library that slows the making of a checkpoint's directory. With CONTROL=1 that takes 1 s.
"""
import os
import shutil
import subprocess
import tempfile
import time

from _cluster import Cluster, poll, run
from _disks import IS_CONTROL, fill, status_of
from _members import command_of, kill, roles

SLOW_DISK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
int mkdir(const char *path, unsigned mode) {
    if (strstr(path, "checkpoints/") && strstr(path, ".tmp")) sleep(SECONDS);
    return ((int (*)(const char *, unsigned))dlsym(RTLD_NEXT, "mkdir"))(path, mode);
}
"""


def finding():
    with tempfile.TemporaryDirectory() as folder:
        library = os.path.join(folder, "slow.so")
        compiler = ["cc", "-shared", "-fPIC", f"-DSECONDS={1 if IS_CONTROL else 9}", "-o", library, "-xc", "-"]
        subprocess.run(compiler, input=SLOW_DISK, text=True, check=True)
        os.environ["LD_PRELOAD"] = library
        with Cluster(groups=1, cache_mib=64, log_retention_mib=1, election_timeout_ms=1500) as cluster:
            cluster.cli("grow", "g0")
            away = roles(cluster)[-1]
            command = command_of(away)
            kill(cluster, away)
            shutil.rmtree(away["data_dir"])
            fill(cluster.client(), 16)
            time.sleep(2)
            cluster.cli("start", away["name"])
            if poll(lambda: status_of(command).get("state") == "backup", 70):
                assert status_of(command)["resyncs"] > 0, "it did not need a resync"
                return False, "it copied a donor's store"
            return True, f"after 70 s it still waits for {status_of(command)['waiting_for']}"


run(finding)
