# A transaction's nearest places changed with their index

*2027-01-09 · indexes · fixed*

Found by an independent check, 2027-01-09. A `$geoNear` with no `key` went by the field of an index that was newer than its snapshot.
Its cause and its fix are [the text cursor's](bug-text_cursor_ends_early_when_its_index_is_replaced.md).

**Test.** `test_a_snapshots_nearest_places_are_never_those_of_another_field`.
