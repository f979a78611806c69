# `findAndModify` projected without the default collation

*2027-01-09 · queries · fixed*

Found by the independent check of writes, 2027-01-09.

It showed another item, or failed after its update had been applied.

**Cause.** The projection was parsed before the collection was known, and under no collation at all.

**Fix.** It is parsed again after the write, under the collation of the route that the write went by. The first parsing stays, so that a bad projection writes nothing.

**Test.** `test_find_and_modify_projects_by_the_default_collation` in `tests/test_collated_keys.py`.
