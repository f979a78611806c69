"""`$changeStream`'s option `showSystemEvents`, which MongoDB accepts, is refused as an unknown field, and not as a missing feature.

So it is neither logged nor counted. With MONGODB_BIN set, MongoDB is asked too.

Promise broken: P86, that whatever is missing is refused by name, with 59 or 238.

Cause: `watch` in crates/wire/src/commands/changes.rs leaves it to `finish`, and nothing lists it as missing."""
import os

from _cluster import Cluster, run
from _streams import IS_CONTROL, Mongod, outcome

OPTION = "showExpandedEvents" if IS_CONTROL else "showSystemEvents"


def code(client):
    reply = outcome(lambda: client.freight.command("aggregate", 1, pipeline=[{"$changeStream": {OPTION: True}}], cursor={}))
    return reply.code if isinstance(reply, Exception) else None


def finding():
    if os.environ.get("MONGODB_BIN"):
        with Mongod() as mongod:
            assert code(mongod.client()) is None
    with Cluster(groups=1, cache_mib=64) as cluster:
        ours = code(cluster.client())
        return ours not in (None, 238), f"the error for {OPTION} is {ours}"


run(finding)
