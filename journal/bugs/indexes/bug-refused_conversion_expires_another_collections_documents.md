# A refused conversion expired another collection's documents

*2027-01-09 · indexes · fixed*

Found by the independent check of definitions, 2027-01-09.

The copy was built on whatever had the name by then, so a collection that was renamed there got a TTL index.

It shares its cause and its fix with [the lifetime that was undone](bug-unique_conversion_undoes_a_longer_lifetime.md).

**Test.** `a_conversion_leaves_nothing_once_its_index_or_its_collection_has_gone` in `crates/router/tests/router/changes.rs`. Copies that are already stored are tested in `tests/test_unique_conversion.py`.
