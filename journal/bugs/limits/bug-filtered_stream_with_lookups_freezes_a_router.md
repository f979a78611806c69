# A filtered stream with lookups froze its router

*2027-01-09 · limits · fixed*

Found by the independent check of [the fix of filtered streams that are behind](../queries/bug-filtered_stream_that_is_behind_never_resumes.md), 2027-01-09, which caused it.

One stream with `updateLookup` and a costly `$match` held up other clients for 14 s. To choose what to look up, it tested 256 events without a pause. It now looks only as far ahead as one slice of work reaches.

**Test.** `test_a_lookup_does_not_run_a_costly_filter_on_all_later_events` in `tests/test_change_streams.py`.
