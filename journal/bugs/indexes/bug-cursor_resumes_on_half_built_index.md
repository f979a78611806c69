# A cursor resumed on a half-built index

*2027-01-05 · indexes · fixed*

**How it showed.** A cursor was opened as an index build ended, and the primary then failed. The cursor ended normally, with 251
of 4,000 documents.

**Cause.** A primary planned with an index as soon as it had staged the build's last step. A reply waited for the entry that
last changed the definition's *version*, and the end of a build changes none. The successor held a half-built index, and took the
cursor's bookmark at its word.

**Fix.** Every change to a collection's state that a plan can rest on now moves `CollectionState::written_in`, which each routed
request waits for. Only the steps of a running build and of a move are spared. A bookmark's index must also be ready at the read's
time, or the cursor fails with `QueryPlanKilled`.

**Tests.** `a_page_from_a_new_index_waits_for_the_end_of_its_build` and `a_cursor_does_not_resume_on_an_index_that_is_not_built`, in
`crates/shard/tests/shard/uncommitted.rs`.

**Cost.** A collection's reads wait for one replication round when an index is finished or first becomes multikey. Not measured.

**An independent check** read the fix, and defined an index between the turns of a commit, across a failover. It found nothing. Its script could no
longer start a transaction while its only group lacked a majority, so it now has two groups; it still shows the bug in the earlier code.
