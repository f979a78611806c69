# `explain` counted matches among what a view hides

*2027-01-09 · security · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** A view left documents out by a join. Its reader's filter was moved ahead of the join, and `nReturned` said whether a hidden document passed it. Seven questions gave a character.

**Cause.** `explain` runs only the query that feeds a pipeline, and showed that query's figures to anyone who could read the view.

**Fix.** Correcting `nReturned` would not have been enough. With an index, the keys examined answer the same question; the winner of a race between plans does too, and so do the groups that a global index names.
So a user who may not read the collection gets no plan at all. The command is run on the view itself, without its `$out` or `$merge`, and its results are counted. `sees_beneath` in `router/src/read/views.rs` decides.

The same reading found that a hint put a view's results in the order of a hidden field. Such a user's hint is now ignored.

**Cost.** With logins, one small allocation for each command. A view's reader can no longer see or choose its plan.

**Tests.** `test_explain_tells_a_views_reader_no_more_than_the_query_does` and `test_a_hint_gives_a_views_reader_no_hidden_order` in `tests/test_disclosure.py`.
