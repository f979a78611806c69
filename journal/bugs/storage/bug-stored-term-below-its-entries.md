# A stored term below the last entry's panicked a member

*2027-01-05 · storage · fixed*

**How it showed.** [The fuzzer](../../decisions/fuzzing.md) edited a log, checksums and all, and raft-rs panicked: "term should be set when sending MsgRequestPreVoteResponse".

**The cause.** The member had entries, and a term of 0. It refused a laggard's pre-vote, and raft-rs takes a term of 0 in a reply for a bug.

**The fix.** A term reaches the log no later than its first entry does, so recovery calls a log damaged if its term is below its last entry's.
The member then catches up from the others.

**Tests.** `a_member_whose_stored_term_is_below_its_entries_catches_up_as_a_damaged_one`, which met the same panic without the fix, and
`a_stored_term_below_the_last_entrys_is_damage`.

**The cost.** None.

**Independent check.** Only read. A log that is wrongly called damaged is caught up from the others, as any damaged one is.
Nothing was found.
