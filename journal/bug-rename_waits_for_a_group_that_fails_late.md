# A rename waits for a group that fails late (open)

**How it shows.** If one of a collection's groups loses its primary just after a rename has heard from it, the healthy groups serve neither name until it is back.
This is what is left of [an earlier bug](bug-rename_spreads_an_outage.md). [The script](../tests/bugs/rename_waits_for_a_group_that_fails_late.py) is the test, and is expected to fail.

**Cause.** The catalog decides a rename before its groups have promised to stop serving the old name (`router/src/ddl/rename.rs`).

**No fix has been tried.** [The waits that remain](waits-that-remain.md#avoidable-and-open) has one.
