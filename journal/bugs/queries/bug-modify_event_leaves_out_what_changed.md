# A `modify` event left out what was turned off

*2027-01-09 · queries · fixed*

Found by the independent check of streams, 2027-01-09.

**How it showed.** Unhiding an index gave `{index: {name}}`, and turning images off gave `{}`.

**Cause.** The description listed the new definition's fields that differed, and an option that is off is not stored.

**Fix.** Both sides are first given what each absent field means (`catalog/outline.rs`). A cap's limits have `collMod`'s names, so that a description can be sent as a command. Older history is shown in the same way.

**Test.** `test_a_modify_event_says_what_was_turned_off_too` in `tests/test_change_streams.py`.
