# One backup's full disk filled the other two with log

*2027-01-05 · storage · fixed*

**How it showed.** A backup came back out of the log's reach, with no room for a copy. The other two kept every entry for it until they
were down to their reserve, and clients got `OutOfDiskSpace`. The log was then cut, the copy began again, and it all repeated. With that
member dead, no write failed.

**The cause.** A member pinned the others' logs whether or not its copy could advance. They let go of a pin only once writes were being
refused, and a primary never let go of the 256 MiB of grace that it gives a backup which answers.

**The fix** is on both sides. A member withdraws its pin while its copy, its log or its store waits for space (`replica/src/resync.rs`). And whatever a
member keeps beyond `log_retention_mib`, pinned or by grace, goes when less than twice its reserve is free (`retention.rs`). So a copy that
is merely too slow does no harm either. A backup that is out of reach gets no grace, since it cannot use it. No entry goes before the store has it durably, as before.

**Test.** `a_member_with_no_room_for_a_copy_has_no_log_kept_for_it`, and the two that follow it in `group/room.rs`.

**The cost.** A copy that meets a full disk, or whose donors are within twice their reserve, must go on from a new checkpoint if the
retention is passed meanwhile. What it has staged is reused. The retention itself is still kept for an absent member on a nearly full disk: the operator set it.

## Independent check

The script passes. By reading, no entry is dropped before the store holds it durably, whatever is pinned or free. Nothing was found.
