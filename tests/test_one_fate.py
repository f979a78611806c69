"""One transaction ID has one fate, whichever routers its commands reach."""

import contextlib

import pytest
import raw
from bson import Int64
from harness import ids, ids_by_group

TRANSIENT = ["TransientTransactionError"]


class Scattered:
    """One ID, whose commands go to any router, as they may behind a load balancer."""

    def __init__(self, links, collection):
        self.links, self.collection, self.session = links, collection, raw.new_session()

    def send(self, router, database, command):
        return self.links[router].command(
            database, {**command, "lsid": self.session, "txnNumber": Int64(1), "autocommit": False}
        )

    def insert(self, router, key, **more):
        command = {"insert": self.collection.name, "documents": [{"_id": key}], **more}
        return self.send(router, self.collection.database.name, command)

    def end(self, router, verb):
        return self.send(router, "admin", {f"{verb}Transaction": 1})


@pytest.fixture
def scattered(cluster, sharded):
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(raw.Connection(port)) for port in cluster.ports]
        for link in links:
            link.command(sharded.database.name, {"find": sharded.name})
        yield Scattered(links, sharded)


@pytest.fixture
def apart(sharded):
    """Two keys in different groups."""
    return list(ids_by_group(sharded).values())[:2]


@pytest.mark.parametrize("marked_first", [{"startTransaction": True}, {}])
def test_a_transaction_split_between_routers_commits_no_part(scattered, sharded, apart, marked_first):
    assert scattered.insert(0, apart[0], startTransaction=True)["n"] == 1
    assert scattered.insert(1, apart[1], **marked_first).get("errorLabels") == TRANSIENT
    assert [scattered.end(router, "commit").get("errorLabels") for router in (0, 1)] == [TRANSIENT] * 2
    assert ids(sharded.find()) == []


def test_a_statement_that_another_router_cannot_parse_aborts_the_transaction(scattered, sharded):
    assert scattered.insert(0, 1, startTransaction=True)["n"] == 1
    assert scattered.send(1, sharded.database.name, {"frobnicate": 1})["codeName"] == "CommandNotFound"
    assert scattered.end(0, "commit").get("errorLabels") == TRANSIENT
    assert ids(sharded.find()) == []


@pytest.mark.parametrize(("ending", "labels"), [("commit", None), ("abort", TRANSIENT)])
def test_a_number_does_not_run_again_in_other_groups(scattered, sharded, apart, ending, labels):
    assert scattered.insert(0, apart[0], startTransaction=True)["n"] == 1
    assert scattered.end(0, ending)["ok"] == 1
    again = scattered.insert(1, apart[1], startTransaction=True)
    assert (again["ok"], again.get("errorLabels")) == (0, labels)
    assert scattered.end(1, "commit")["ok"] == (ending == "commit")
    assert ids(sharded.find()) == [apart[0]] * (ending == "commit")
