# One clock past the year 2106 used up cluster time

*2027-01-05 · clocks · fixed*

**How it showed.** It was a suspect from reading the code. With one primary and one router 100 years ahead, every client's `operationTime`
was in the last second that a timestamp can hold, and cluster time never goes back.

**Cause.** Cluster time follows the fastest clock, and a later reading was rounded down to that second. Over three billion ticks remain in it. After
those, `Clock::tick` gives every write the same time, and snapshots can no longer tell versions apart. That end was reasoned, and not staged.

**Fix.** A wall clock that reads 2090 or later is not believed, and reads as 1970 (`Timestamp::from_wall_clock`). That is a slow clock, which
[harms nothing](bug-slow_clock_expires_fresh_documents.md). Cluster time that is ahead of every wall clock runs at half speed, so from the latest
reading that is believed, it has over 30 years left.

**Smaller errors are still not limited.** A clock that is years ahead takes cluster time with it for good. That shows in `operationTime` and in values of
BSON's timestamp type, but not in dates. Old versions are kept by elapsed time, and documents expire by wall clocks. A limit would have to refuse times that other
groups have already written at, which would turn a wrong clock into an outage.

**Test.** `test_a_clock_past_the_end_of_time_does_not_take_the_cluster_there`. It fails without the fix.

**Cost.** None in speed or format. It does not mend a cluster that has already reached that second: back it up, and restore it into a new one.

**An independent check** only read the change, and found nothing. Clocks that jump by up to 40 days were drilled as before.
