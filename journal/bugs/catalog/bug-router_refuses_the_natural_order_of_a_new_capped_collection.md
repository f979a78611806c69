# A router refused the natural order of a new capped collection

*2027-01-09 · catalog · fixed*

Found by the independent check of the core, 2027-01-09.

Every `sort({$natural: -1})` got 238.

**Cause.** As for [the refusal of an uncapped collection](bug-router_calls_an_uncapped_collection_capped_for_good.md).

**Fix.** Reads and `explain` bind their queries by `Operation::bind`, which checks the route before such a refusal.

**Test.** `test_no_router_refuses_by_what_a_name_used_to_be` in `tests/test_write_rules.py`.
