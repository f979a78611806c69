"""Fixtures. Tests share one cluster, and each has a database of its own.

WAYBILL is the binary to test. WAYBILL_TEST_URI runs the tests against a server that is already up instead, which is how
their expectations are checked against MongoDB itself. WAYBILL_TEST_PORTS, as LOW-HIGH, confines clusters' ports.
"""

import os
import uuid
from collections import Counter

import pytest
from harness import Cluster, shard
from pymongo import MongoClient

OTHER_URI = os.environ.get("WAYBILL_TEST_URI")

# These files take longest. They begin first, so that no worker is left with one at the end.
# Those that run a load generator are spaced out among them.
LONGEST_FILES = """
    restarting standby archive pairs containment backup tools_lose_nothing migrate differential long_lists chaos
    restored_outcomes disk_runbooks stored_formats backup_any_state bench bad_disks reshaping grey_failures failover
""".split()


def pytest_collection_modifyitems(config, items):
    """With --no-loadscope-reorder, workers take the longest files first, and then those with the most tests. Each file keeps its order."""
    if config.getoption("loadscopereorder", default=True):
        return
    ranks = {f"test_{name}.py": rank for rank, name in enumerate(LONGEST_FILES)}
    sizes = Counter(item.path for item in items)
    items.sort(key=lambda item: (ranks.get(item.path.name, len(ranks)), -sizes[item.path]))


def pytest_runtest_setup(item):
    if OTHER_URI and (item.get_closest_marker("waybill_only") or "cluster" in item.fixturenames):
        pytest.skip("needs a Waybill cluster of its own")


@pytest.fixture(scope="session")
def cluster():
    with Cluster.running(groups=5) as running:
        yield running


@pytest.fixture(scope="session")
def uri(request):
    return OTHER_URI or request.getfixturevalue("cluster").uri


@pytest.fixture(scope="session")
def client(uri):
    with MongoClient(uri) as connected:
        yield connected


@pytest.fixture
def db(client):
    database = client[f"test_{uuid.uuid4().hex[:12]}"]
    yield database
    client.drop_database(database)


@pytest.fixture
def sharded(db):
    return shard(db.sharded)


@pytest.fixture(params=["one group", "hashed"])
def collection(request, db):
    """Answers must not depend on where the documents live."""
    return db.things if request.param == "one group" else shard(db.things)
