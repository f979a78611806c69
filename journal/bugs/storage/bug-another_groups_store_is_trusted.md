# A member served another group's store as its own

*2027-01-05 · storage · fixed*

**How it showed.** A member was given its neighbour's `store` directory. Its mark proved its log, the log was replayed on the foreign
store, and once it was elected its group's documents were missing.

**Cause.** Only the log said whose it was. A store held just a term and an index, and every group has had the same ones.

**Fix.** A store's first write, in place of the group's empty first entry, is a row with the group and its
[founding](bug-disk_from_before_a_rebuild_takes_over.md). Checkpoints carry it. A node whose store names another group or founding than
its own stops with an error that says so, and replaces nothing. If the log is lost, the store's founding stands for the disk.

**Test.** `a_store_of_another_group_or_founding_is_refused`, in `replica/tests/group/identity.rs`.

**Cost.** One more row in the store's format, and one read at each start.

**An independent check** ran the script and read the fix, and found nothing. It staged nothing else.
