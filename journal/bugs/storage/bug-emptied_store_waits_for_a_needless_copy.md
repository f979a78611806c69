# A store that had been set aside waited for a copy that it did not need

*2027-01-09 · storage · fixed*

**Found by** the replica's walks, 2027-01-09. It was not staged on real processes.

**How it showed.** A disk from before a change of members was set aside, and took the whole log again. The members with stores then lost their disks. Its log was the only one fit to lead,
but it waited for a checkpoint that nobody could offer. Three walks of some 11,000 never recovered.

**Cause.** `tend_doubt` wiped the store with the call that makes room for a copy, which marks it as damaged until one is installed.

**Fix.** The store counts as empty, like the log. It is copied only if the primary's log no longer reaches back to the start. That has no cost.

**Test.** `a_disk_from_before_the_members_changed_catches_up_from_a_log_that_is_whole`.
