# `explain` failed on a view that had been a collection

*2027-01-09 · catalog · fixed*

Found by the independent check of the core, 2027-01-09.

A router's first got 166.

**Cause.** As for [the refusal of an uncapped collection](bug-router_calls_an_uncapped_collection_capped_for_good.md).

**Fix.** It asks whether the name is a view of a route that a group has found current, which costs a round trip.

**Test.** `test_no_router_refuses_by_what_a_name_used_to_be` in `tests/test_write_rules.py`.
