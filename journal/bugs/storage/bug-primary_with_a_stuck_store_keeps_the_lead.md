# A primary whose store could write nothing kept the lead

*2027-01-05 · storage · fixed*

**How it showed.** The store had a volume of its own, which was frozen. The log still took writes, until 64 MiB were unapplied.
From then on the primary refused all writes, sent heartbeats, and showed nothing to wait for.

**The cause.** Only the log's syncs were timed. A store that was *full* did not cause a handover either: the tick that looks at
that flag had just cleared it, to try again.

**The fix** is in `crates/replica/src/{apply,sync,handover}.rs`. A member counts the ticks for which its store has had one write in
hand, so a pause of the whole process does not count. After three seconds it tells its primary, and its status. After five a primary hands over,
if a backup is well. The gap lets members whose stores all find one entry hard hear that of each other first. One well backup is
enough, since the old primary's log still makes a majority with it. A full store now counts as full while it is tried again.

**Test.** `a_primary_whose_store_alone_is_stuck_hands_over_even_to_its_only_backup` and `a_primary_whose_store_alone_is_full_hands_over`.

**The cost.** A primary that takes five seconds over one entry, where a backup took less than three or has finished, now hands over, and its open
transactions run again. A store whose reads alone hang is noticed only if a write needs one of them.

## Independent check

The script passes. It was read for a pause of the process, and for an entry that every store finds hard; neither passes the lead round. Nothing was found.
