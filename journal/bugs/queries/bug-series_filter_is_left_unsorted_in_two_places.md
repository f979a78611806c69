# Parts of a filter on a time series were left unsorted

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09. It came with efb7737d, so no release had it.

**How it showed.** A writer with one fixed order of names deleted what `$elemMatch` with `$nor` should have spared. A positional projection failed in a sorted `find`, and in `findAndModify` after its write.

**Cause.** The walk that sorts a filter's values did not enter `$and`, `$or` or `$nor` below a path. A router that projects by itself took a filter of unchanged length for unchanged, and `findAndModify` bound only the collation.

**Fix.** The walk enters them, and both projections go by `Binding`. The same mistake was in `$pull` with `$or`, a DBRef's `$id`, a projection's `$elemMatch`, and `arrayFilters`.
An array filter whose identifier is also used outside the `metaField` is left as it is, since sorting would make it miss there.

**Cost.** One more pass over the projection of a query on a series.

**Test.** `test_an_item_of_a_series_is_picked_by_its_value_as_it_was_written`.
