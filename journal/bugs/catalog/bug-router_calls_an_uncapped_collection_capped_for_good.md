# A router called an uncapped collection capped for good

*2027-01-09 · catalog · fixed*

Found by the independent check of definitions, 2027-01-09.

It refused every transaction's write with 263.

**Cause.** The refusal came from a cached route, and asked no group that could call that stale.

**Fix.** Each refusal that rests on a route alone first calls `Operation::is_stale`. That asks one of the collection's groups, and not the catalog, so that it works while the catalog is silent. A refusal costs one round trip more.

**Test.** `test_no_router_refuses_by_what_a_name_used_to_be` in `tests/test_write_rules.py`.
