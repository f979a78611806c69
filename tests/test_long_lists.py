"""A filter that lists many values costs about as much as the documents that it finds."""

import time

import pytest

COUNT = 20_000


def timed(action):
    began = time.monotonic()
    assert action() == COUNT
    return time.monotonic() - began


@pytest.mark.parametrize("field", ["_id", "serial"])
def test_a_write_to_a_long_list_is_not_quadratic(collection, field):
    collection.create_index("serial")
    collection.insert_many({"_id": key, "serial": key, "n": 0} for key in range(COUNT))
    listed, change = {field: {"$in": list(range(COUNT))}}, {"$inc": {"n": 1}}
    # It is measured against the same work with no list, so the machine's speed does not matter. Parsing the list for
    # every document took a hundred times as long.
    limit = max(10, 20 * timed(lambda: collection.update_many({}, change).modified_count))
    assert timed(lambda: collection.update_many(listed, change).modified_count) < limit
    assert [found["n"] for found in collection.find(listed)] == [2] * COUNT
    assert timed(lambda: collection.delete_many(listed).deleted_count) < limit
