# A filtered stream that was behind could not be resumed in time

*2027-01-09 · queries · fixed*

Found by the second independent check of clients, 2027-01-09.

**How it showed.** A stream of inserts alone, with `updateLookup`, was 200,000 updates behind. Each resumption outlasted the client's `timeoutMS`, and gave no later token.

**Cause.** A batch heeded its deadline only when it found no events, and not when its pipeline dropped them. Each update was also looked up before any filter.

**Fix.** A batch ends on time once it has had one page. An update is not looked up if the leading `$match` stages would drop it whatever its document was.

**Test.** `test_a_stream_that_is_far_behind_and_drops_events_answers_on_time` in `tests/test_change_streams.py`.
