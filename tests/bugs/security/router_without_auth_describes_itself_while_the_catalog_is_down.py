"""A router that starts without `auth=true` while the catalog is down gives anyone its log, its running commands and the catalog's addresses. It gives no stored data.

Promise broken: docs/operate/security.md, "A router without it then fails every command with error 13".

Cause: `check_logins` (crates/router/src/routing/logins.rs) passes until the record has been read, and these commands need nothing of the catalog. The console's pages are open too.
To refuse them would also leave the operator of an open cluster blind in that outage."""
import contextlib

from _cluster import paused, require, run
from _logins import GuardedCluster, Wire
from _members import ByHand, command_of, kill

COMMANDS = {"getLog": "global", "currentOp": 1, "clusterStatus": 1, "serverStatus": 1}


def finding():
    with GuardedCluster(groups=1, cache_mib=64) as cluster:

        def connect():
            with contextlib.suppress(OSError):
                return Wire(cluster, router=1)

        router = cluster.routers()[1]
        command = [word.replace("auth=true", "auth=false") for word in command_of(router)]
        kill(cluster, router)
        with paused([node["pid"] for node in cluster.nodes("catalog")]), ByHand(command):
            stranger = require(connect, "the router to listen")
            answered = [name for name, value in COMMANDS.items() if stranger.command({name: value, "$db": "admin"})["ok"]]
        return bool(answered), f"a client with no login is answered {answered}"


run(finding)
