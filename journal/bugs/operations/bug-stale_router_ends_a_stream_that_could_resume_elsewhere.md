# A stale router ended a stream that could resume elsewhere

*2027-01-09 · operations · fixed*

**Found by** an independent check, 2027-01-09.

**How it showed.** With logins, a router that had lost the catalog for `stale_roles_s` failed a stream's `getMore` with error 6 and no label, so no driver resumed it.

**Cause.** The check of the user's roles failed before the connection had noted that the command was a stream's.

**Fix.** That is noted first. [The label itself](bug-stream_that_resumes_in_an_outage_is_not_called_resumable.md) is given in one place.

**Test.** [The script](../../../tests/bugs/operations/stale_router_ends_a_stream_that_could_resume_elsewhere.py).
