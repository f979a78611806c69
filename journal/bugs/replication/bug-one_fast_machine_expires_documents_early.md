# One fast machine expired documents early

*2027-01-05 · replication · fixed*

**How it showed.** A router and the catalog's primary shared a clock that was two days ahead, and new documents with a lifetime of a day were deleted.

**The cause.** Expiry took the earlier of those two clocks, and nothing made them two. A router also dropped the temporary collections of
other routers' `$out`s by its own clock alone.

**The fix.** Every message between members carries its sender's wall clock. The catalog's primary answers with the earlier of its own and
the latest that it has heard from a backup (`protocol/src/witnesses.rs`). Two members are on two machines, or the group would not survive the loss of one. Both kinds of deletion go by that time.

**Tests.** `test_one_fast_machine_expires_nothing_early`, and `no_one_wrong_clock_stamps_early_or_expires_early_even_with_a_member_down`.

**The cost.** Eight bytes in each message between members; speed was not measured. A slow clock on the catalog's primary still delays expiry.

**An independent check** ran the script and read the fix, and found nothing. It staged nothing else.
