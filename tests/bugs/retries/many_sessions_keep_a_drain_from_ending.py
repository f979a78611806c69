"""A busy group with many live sessions and many collections is never removed while its primary is lost every few seconds, though it holds
hardly any data. Without those sessions the same removal ends. By docs/operate/reshaping.md a move survives any process's death, and finishes.

Cause: a move goes through all its donor's live sessions before it hands over (`pack_sessions` in crates/shard/src/moves/export.rs).
Its place in the documents is stored, but its place in the sessions is not, so each new primary or router begins them again. A drain
starts many moves at once, and each sends every session that has had a number refused, since that may have used any name. They share
the donor's pace, so none ends until nearly all do."""
import contextlib
import itertools
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from bson import Binary, Int64

from _cluster import Cluster, run
from _late_messages import Background
from _logins import Wire

COLLECTIONS, CONNECTIONS, SESSIONS_EACH = 60, 50, 400
KILLS, KILLS_APART_S = 6, 2


def refuse_new_sessions(cluster, count):
    wire = Wire(cluster)
    for _ in range(count):
        question = {"transactionStatus": 1, "sessionId": {"id": Binary.from_uuid(uuid.uuid4())}, "transactionNumber": Int64(1)}
        reply = wire.command({**question, "$db": "admin"})
        assert reply["ok"], reply


@contextlib.contextmanager
def traffic(client, names):
    """A group that has any holds its moves to `move_mib_per_s`."""
    def write():
        for name in itertools.cycle(names):
            if ended.wait(0.005):
                return
            client.freight[name].update_one({"_id": 0}, {"$inc": {"count": 1}})

    ended = threading.Event()
    writing = Background(write)
    yield
    ended.set()
    writing.outcome()


def drain(sessions_each):
    """Returns how many collections were left after the last kill, and how long the rest then took."""
    with Cluster(groups=2, cache_mib=128) as cluster:
        cluster.tls, client = False, cluster.client()
        client.admin.command("balancerStop")
        names = [f"c{number}" for number in range(COLLECTIONS)]
        for name in names:
            client.freight[name].insert_one({"_id": 0})
        client.admin.command("movePrimary", "freight", to="g1")
        with ThreadPoolExecutor(CONNECTIONS) as pool:
            list(pool.map(lambda _: refuse_new_sessions(cluster, sessions_each), range(CONNECTIONS)))

        count_left = lambda: sum(client.freight.command("locate", name, keys=[{"_id": 0}])["groups"] == ["g1"] for name in names)
        client.admin.command("balancerStart")
        client.admin.command("removeShard", "g1")
        with traffic(client, names):
            for _ in range(KILLS):
                time.sleep(KILLS_APART_S)
                if count_left():
                    cluster.kill_primary("g1")
        left, began = count_left(), time.monotonic()
        while count_left() and time.monotonic() < began + 60:
            time.sleep(0.2)
        return left, time.monotonic() - began


def finding():
    if drain(0)[0]:
        raise RuntimeError("the control failed: with no sessions, the drain did not end either")
    left, rest_s = drain(SESSIONS_EACH)
    line = f"with {CONNECTIONS * SESSIONS_EACH} sessions, {left} of {COLLECTIONS} collections were left after {KILLS} kills"
    return left > 0, f"{line}, and took {rest_s:.0f} s more without any; with no sessions the drain ended"


run(finding)
