# An upserting `updateMany` never ended under a collation

*2027-01-09 · queries · fixed*

Found by the independent check of writes, 2027-01-09.

It searched for ever, and inserted nothing. A capped collection proved to have the same bug.

**Cause.** `write_many` cleared `multi` in a copy of the write, which is made whenever the collection adds to the query.

**Fix.** It changes no write now, and its caller clears the batch's own. It costs nothing.

**Test.** `test_an_update_of_many_upserts_when_its_collection_adds_to_its_query` in `tests/test_collated_keys.py`.
