"""A write that only its router and one group know of. The group is lost while the router is paused, so the router reports late."""
import time

from _by_hand import Session, is_applied
from _cluster import paused, require
from _fates import IS_CONTROL, insert
from _losses import lose, settled_status
from _members import kill
from _outages import one_warehouse_each, through

WRITE = insert(2, "write")


def write_and_lose(cluster, stack):
    """Returns the write's session, once every router has reported. The control pauses no router."""
    client, session, router = through(cluster, 0), Session(cluster), cluster.routers()[1]
    one_warehouse_each(client, "freight.pallets")
    through(cluster, 1).freight.pallets.insert_one({"warehouse": 2})
    absent = [node for group in ("catalog", "g0", "g1") for node in cluster.nodes(group)]
    kill(cluster, *absent)
    reply = session.numbered(1, "freight", WRITE)
    assert is_applied(reply), reply
    with paused([] if IS_CONTROL else [router["pid"]]):
        for node in absent:
            cluster.cli("start", node["name"])
        client.freight.pallets.count_documents({})
        lose(cluster, through(cluster, 1) if IS_CONTROL else client, "g2", stack)
    # An ID that nobody has heard of is aborted only then.
    for asked in (client, through(cluster, 1)):
        require(lambda: settled_status(asked, Session(cluster).lsid, session.number) == "aborted", "every router to report")
    time.sleep(2)
    return session
