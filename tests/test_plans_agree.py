"""No plan, hint or change of indexes alters which documents match: a query is right, or it fails."""

import pytest
from harness import ids


@pytest.mark.parametrize("nothing", [{"$nor": [{}]}, {"$expr": False}, {"$or": [{"$expr": {"$eq": [1, 2]}}]}])
def test_a_filter_that_names_no_field_reaches_the_documents_that_a_stage_makes(db, nothing):
    db.invoices.insert_one({"_id": 1})
    db.archive.insert_one({"_id": 2})
    days = {"field": "day", "range": {"step": 1, "bounds": [0, 2]}}
    for stage in [{"$unionWith": "archive"}, {"$facet": {"_id": [{"$count": "n"}]}}, {"$densify": days}]:
        assert ids(db.invoices.aggregate([stage, {"$match": nothing}])) == []
