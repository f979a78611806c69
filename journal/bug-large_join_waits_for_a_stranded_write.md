# A large join waits for a stranded write (open)

**How it shows.** A join whose results cannot be held back waits for an election if a group that it reads holds a write to the joined collection which is prepared with the electing group.
This is what is left of [an earlier bug](bug-large_join_waits_for_unrelated_group.md). [The script](../tests/bugs/large_join_waits_for_a_stranded_write.py) is the test, and is expected to fail.

**Cause.** Such a group answers only a probe for one search, and a later run may make others (`router/src/read/freshness.rs`).

**No fix has been tried.** [The waits that remain](waits-that-remain.md#avoidable-and-open) has one.
