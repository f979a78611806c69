# On two crowded cores a large transaction deposes its primary

It is still open.

**Found by** an independent check of the fixes to replication, 2027-01-09.

**How it showed.** A cluster shared two cores with ten busy loops. Three transactions of 62 MB raised the term by 4 to 9 in four runs of four, against one run of three on 9fbb3a5f.

**Cause.** Not traced. The suspect is e685683a, since which the watchdog does not speak for starved threads.

**Tried.** Counting a primary as starved only if each of its waits is also sixteen times its backups'. In one run each, on a machine that was busy besides, the term rose by 3 without that and by 6 with it, so it was not kept.
No election followed a handover or an early suspicion: the backups timed out. So the weighting of late echoes is not the cause.

**Next.** Log which of the watchdog's conditions stops it speaking. The others are progress within 0.3 s, and the five seconds for a turn.
