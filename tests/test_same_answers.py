"""Commands that once succeeded with another answer than MongoDB's, and that differential/cases/found.jsonl cannot hold.

With WAYBILL_TEST_URI they run against MongoDB too.
"""

from datetime import datetime

import pytest
from pymongo.errors import OperationFailure

UNSUPPORTED = 238


def answer_or_refusal(ask, expected):
    """A feature may be missing, if the error says so."""
    try:
        assert ask() == expected
    except OperationFailure as failure:
        assert failure.code == UNSUPPORTED, failure


@pytest.mark.parametrize(
    ("text", "format", "date"),
    [
        ("Tue, 05 Mar 2024 10:20:30 GMT", None, datetime(2024, 3, 5, 10, 20, 30)),
        ("2024-03-05 10:20 PM", None, datetime(2024, 3, 5, 22, 20)),
        ("03/05/2024", None, datetime(2024, 3, 5)),
        ("2024-03", None, datetime(2024, 3, 1)),
        ("@1700000000", None, datetime(2023, 11, 14, 22, 13, 20)),
        ("2024012", None, datetime(2024, 1, 12)),
        ("2024-03-05 05 EST", "%Y-%m-%d %H %z", datetime(2024, 3, 5, 10)),
    ],
)
def test_on_error_never_takes_the_place_of_a_good_date(db, text, format, date):
    db.things.insert_one({"_id": 1, "at": text})
    read = {"dateString": "$at", "onError": None} | ({"format": format} if format else {})
    migration = [{"$set": {"at": {"$dateFromString": read}}}]
    answer_or_refusal(lambda: db.things.update_many({}, migration).modified_count, 1)
    assert db.things.find_one()["at"] in (text, date)
