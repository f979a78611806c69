# A change stream on a standby left out changes

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. It gave 0 of 20 messages, and no error.

**Cause.** A batch is one transaction, whose events are its net effect.

**Fix.** A standby refuses streams and `holdChanges` by name. Once promoted, it refuses a start from before the promotion with `ChangeStreamHistoryLost`. Opening a stream costs one more request to the catalog, or two after a promotion. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_a_standby_gives_no_stream_of_the_changes_that_it_has_merged`, in `tests/test_follower.py`, and `tests/bugs/standby/stream_on_a_standby_leaves_out_changes.py`.
