"""A router that is started without `auth=true` gives anyone all the data, beside routers that demand a login.

An operator adds a router, or rewrites one's unit, and leaves the setting out. Nothing fails, and nothing says so.

Promise broken: that nobody without a login can read or write (docs/operate/security.md, "The threat model").

Cause: each router went by its own settings alone.

With CONTROL=1 the router keeps the setting."""
import pymongo

from _cluster import require, run
from _files import IS_CONTROL
from _logins import GuardedCluster, attempt
from _members import ByHand, command_of, kill


def stranger_reads(port):
    with pymongo.MongoClient("127.0.0.1", port, serverSelectionTimeoutMS=3000) as stranger:
        return attempt(stranger.freight.invoices.find_one)


def finding():
    with GuardedCluster(groups=1, cache_mib=64) as cluster:
        cluster.root.freight.invoices.insert_one({"_id": "secret"})
        router = cluster.routers()[1]
        command = [word if IS_CONTROL else word.replace("auth=true", "auth=false") for word in command_of(router)]
        assert IS_CONTROL or command != command_of(router), f"no auth=true in {command}"
        kill(cluster, router)
        with ByHand(command):
            require(lambda: "refused" not in str(stranger_reads(router["port"])), "the router to listen")
            answers = [stranger_reads(router["port"]) for _ in range(2)]
        assert cluster.root.freight.invoices.find_one(), "the other router no longer serves"
        return {"_id": "secret"} in answers, f"a client with no login gets: {str(answers[-1])[:150]}"


run(finding)
