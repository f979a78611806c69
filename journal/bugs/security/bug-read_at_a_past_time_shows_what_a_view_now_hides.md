# A read at a past time showed what a view now hides

*2027-01-10 · security · fixed*

**Found by** the independent check of the operator's tools, 2027-01-10.

**How it showed.** A user who was granted a view only after `collMod` had narrowed it read the hidden field, by naming an earlier `atClusterTime`.

**Cause.** Rights are checked on the name as it is now, and the read took the definition that the name had at its time.

**Fix.** With logins, a read at a named time fails with `SnapshotUnavailable` if any view on its way has changed since, as a transaction's does. MongoDB applies the present definition to the old data instead, which is a state that never existed. It costs such a read one more look at the catalog.

**Test.** `test_an_earlier_time_shows_nothing_that_a_view_has_since_hidden` in `tests/test_roles.py`, and [the script](../../../tests/bugs/security/read_at_a_past_time_shows_what_a_view_now_hides.py).
