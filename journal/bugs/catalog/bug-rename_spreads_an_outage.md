# A rename spread one group's outage to the others

*2027-01-05 · catalog · fixed*

**How it showed.** A collection was renamed while one of its groups had no primary. Requests under either name then waited in its healthy groups too.

**Cause.** The healthy groups were told at once, and turned the old name away. The new name cannot be served until every group has been told.

**Fix.** A rename first waits until each group of both collections has shown that it has a primary (`router/src/ddl/rename.rs`).

**Test.** `a_rename_waits_for_an_election_before_it_holds_up_other_groups`, in `crates/router/tests/router/changes.rs`. It fails without the fix.

**Cost.** One more round trip for each rename and each `$out`.

**What still waited.** A group that failed in the few round trips after that check. That has [since been fixed](bug-rename_waits_for_a_group_that_fails_late.md).

**Independent check.** By reading. The wait comes before the ticket and stores nothing, so it can change no outcome.
