# An interrupted conversion kept the old lifetime

*2027-01-09 · indexes · fixed*

Found by the independent check of queries, 2027-01-09.

Another router finished building the copy, which then ignored later changes of lifetime.

It shares its cause and its fix with [the lifetime that was undone](bug-unique_conversion_undoes_a_longer_lifetime.md).

**Test.** `a_lifetime_that_is_set_during_a_conversion_holds` in `crates/router/tests/router/changes.rs`. Copies that are already stored are tested in `tests/test_unique_conversion.py`.
