"""A member whose disk is full just as it installs a copy can wait for space for ever, long after there is some.

A store is closed to be replaced. If the replacement then finds no room, the store answers "full" until the next write opens it
again, and the member starts no write while it answers so. Another copy would end that. But if a new primary's log reaches
back far enough, the member asks for none. It is then never fit to lead, until someone restarts it.

The full disk is staged by a preloaded library that fails one rename. One member keeps little log, as one does that has
just resynced.

Promises broken: "A full disk refuses writes until there is space"; "The cluster recovers by itself".
Cause: crates/rocks/src/store.rs, `reopen_if_full`, is never reached. If it were, the old store would come back without what
it had not flushed, and later entries would be applied over the gap. So the documents are counted too.

It needs a C compiler.
"""
import os
import pathlib
import signal
import subprocess
import tempfile
import time

from _cluster import Cluster, run
from _power import wait_for

LIBRARY = r"""
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
  const char *name = strrchr(from, '/');
  if (!name || strcmp(name, "/staged") || access(getenv("FULL_WHILE"), F_OK)) return renameat(AT_FDCWD, from, AT_FDCWD, to);
  mkdir(getenv("WAS_REFUSED"), 0700);
  errno = ENOSPC;
  return -1;
}
"""
EARLY, LATE = 100, 400


def story(cluster, full, refused):
    node = lambda name: next(node for node in cluster.nodes("g0") if node["name"] == name)
    is_well = lambda: sorted(node["state"] for node in cluster.nodes("g0")) == ["backup", "backup", "primary"]

    def kill(name):
        os.kill(node(name)["pid"], signal.SIGKILL)
        wait_for(lambda: not node(name)["pid"], 30, f"{name} to die")

    def make_primary(name):
        wait_for(is_well, 90, "the group to be well")
        for _ in range(40):
            if cluster.primary("g0")["name"] == name:
                return
            cluster.kill_primary("g0")
        raise TimeoutError(f"{name} was never elected")

    forgetful, victim = "g0-a", "g0-c"
    settings = pathlib.Path(cluster.dir, "cluster.toml")
    usual = settings.read_text()
    settings.write_text(usual.replace("log_retention_mib = 1024", "log_retention_mib = 2"))
    kill(forgetful)
    cluster.cli("start", forgetful)
    settings.write_text(usual)
    make_primary(forgetful)

    pallets = cluster.client().freight.pallets
    pallets.insert_many({"_id": number} for number in range(EARLY))
    time.sleep(1)
    paused = node(victim)["pid"]
    os.kill(paused, signal.SIGSTOP)
    try:
        time.sleep(5)
        for number in range(EARLY, EARLY + LATE):
            pallets.insert_one({"_id": number, "cargo": os.urandom(1 << 16)})
        time.sleep(3)
        full.touch()
    finally:
        os.kill(paused, signal.SIGCONT)
    wait_for(refused.exists, 60, "a copy to find no room")
    kill(forgetful)
    cluster.primary("g0")
    time.sleep(5)
    full.unlink()
    cluster.cli("start", forgetful)
    try:
        wait_for(lambda: node(victim)["state"] in ("primary", "backup"), 60, "the member to catch up")
    except TimeoutError:
        return True, f"60 s after there was room again, the member waits for {node(victim)['waiting_for']!r}"
    make_primary(victim)
    found = pallets.count_documents({"_id": {"$gte": 0}})
    return found != EARLY + LATE, f"the member caught up, and as primary has {found} of {EARLY + LATE} acknowledged documents"


def finding():
    with tempfile.TemporaryDirectory() as temp:
        library, full, refused = (pathlib.Path(temp, name) for name in ["full.so", "full", "refused"])
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"], input=LIBRARY, text=True, check=True)
        os.environ.update(LD_PRELOAD=str(library), FULL_WHILE=str(full), WAS_REFUSED=str(refused))
        with Cluster(groups=1, log_retention_mib=1024) as cluster:
            return story(cluster, full, refused)


run(finding)
