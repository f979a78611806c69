# An index dropped during its conversion went on expiring

*2027-01-09 · indexes · fixed*

Found by the independent check of queries, 2027-01-09.

The drop left the copy, which deleted documents for good.

It shares its cause and its fix with [the lifetime that was undone](bug-unique_conversion_undoes_a_longer_lifetime.md).

**Test.** `a_conversion_leaves_nothing_once_its_index_or_its_collection_has_gone` in `crates/router/tests/router/changes.rs`. Copies that are already stored are tested in `tests/test_unique_conversion.py`.
