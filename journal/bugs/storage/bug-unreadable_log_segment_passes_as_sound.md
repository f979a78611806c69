# A read error passed for the end of the log

*2027-01-05 · storage · fixed*

**How it showed.** One sector of the newest segment could not be read on two members. After a power cut both reported sound
logs without that segment's entries, and the group went on without acknowledged writes.

**The cause.** Recovery took a failed read for an empty file. The same hid a newest segment whose first frame could not be read,
and one that could be read the first time and not the second.

**The fix.** A failed read is tried again. If it still fails, in the newest segment or in any file that might be the newest, the
log is damaged. One such member catches up from the others. Two stop the group and write nothing, so a restart after the error
has passed finds everything.

**Test.** `a_read_error_is_never_taken_for_the_end_of_the_log` makes each byte of each file unreadable, and fails each read in turn.

**The cost.** A bad sector in the unused tail of the newest segment, or at the front of a spare file, now counts as a lost disk
although it hides nothing.

**An independent check** staged the two errors one after the other, and that lost the writes. The first member passed the gate as a learner, and so no longer counted
as lost. The second then passed too, and wrote over the only log that held them. A learner now counts as lost for as long as no member's log
holds what it waits for, so the second keeps its log until a restart or a vouching. The test is `a_damaged_log_is_kept_while_it_may_hold_what_a_learner_waits_for`.
