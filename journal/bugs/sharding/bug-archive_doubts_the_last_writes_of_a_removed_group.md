# An archive doubts the last writes of a removed group

*2027-01-10 · sharding · fixed*

[The script](../../../tests/bugs/sharding/archive_doubts_the_last_writes_of_a_removed_group.py). An independent check found it with `drills/restored_history.py`. The build from before feeds and packs has it too.

**How it showed.** The archiver was away while a group was drained. A restore to a time after the drain had that group's last writes, and called them `OutcomeUnknown`, though they were 20 s older than the restored time. No status was false.

**The cause.** A commit since the last segment becomes certain when its events are restored and the next listing has its bit. That listing found the removed group's ledger in the catalog, under other names, so no event matched.

**The fix.** If a group was removed during the segments whose events are read, each event counts under that group's name for its session too. That doubles those few segments' records of IDs. Segments from before `finalize` do not name removed groups, and keep the doubt.

**What failed.** The first script passed without the fix. A move hands on each session's latest receipt, so a session must write again before the doubt shows.
