# A stream that resumed in an outage was not called resumable

*2027-01-09 · operations · fixed*

**Found by** an independent check, 2027-01-09.

**How it showed.** A stream's `aggregate` got error 6 with no label. Socket.IO's adapter took that for lost history and began again from the present: it delivered 397 broadcasts of 2,916.

**Cause.** Only a `getMore` was labelled, and only once it had passed the check of its user's roles. Its list of codes also lacked the router's own overload.

**Fix.** `reply::labels` is told from the message itself whether the command is a stream's, and labels every code that the router's core calls an outage.

**Test.** `a_change_stream_that_cannot_open_in_an_outage_is_resumable` and `an_overload_ends_neither_a_stream_nor_a_commit` (wire), and [the script](../../../tests/bugs/operations/stream_that_resumes_in_an_outage_is_not_called_resumable.py).
