# A backup that was cut off still passed `/ready`

*2027-01-05 · backups · fixed*

**How it showed.** It was a suspicion, and has no script. A backup that had once caught up answered 200 for ever: cut off, unheard by its primary, or with its log or store hung. A rolling
restart could then stop a member that the majority needed. No write was at risk.

**The cause.** `caught_up` says only that a member has been level since it started.

**The fix.** Each heartbeat says whether its addressee answers, and has acknowledged what was committed a few beats ago. A backup that has not been told so for three seconds, or whose store has
stalled, reports `fallen_behind`, says what it waits for, and fails `/ready`. `waybill cluster restart` and `replace` go by the same rule. Its state stays `backup`, since it still votes.

**Test.** `a_backup_that_stops_keeping_up_says_so_until_it_does_again`, and the survivor of a lost majority in `tests/test_watching.py`.

**The cost.** A field in the heartbeat, and one in `/status`. The answer can be three seconds out of date, so that an election fails nobody.

## Independent check

On a machine with three times as many runnable threads as cores, and a cluster that could not keep up with its load, two replacements and a rolling restart went through, and none of 1,035 samples of a backup said `fallen_behind`.
A backup whose sync stalls for over three seconds made `waybill cluster restart` refuse. It now waits a minute for a member that is running;
`test_a_restart_waits_for_a_backup_that_has_stalled` failed without that.
An independent check froze a backup for 12 s, and the restart waited and then went through.
