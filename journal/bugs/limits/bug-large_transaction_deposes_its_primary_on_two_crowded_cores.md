# On two crowded cores a large transaction deposes its primary

*2027-01-09 · limits · fixed*

It is still open.

**Found by** an independent check of the fixes to replication, 2027-01-09.

**How it showed.** A cluster shared two cores with ten busy loops. Three transactions of 62 MB raised the term by 4 to 9 in four runs of four, against one run of three on 9fbb3a5f.

**Cause.** Not traced. The first suspect was e685683a, in which the watchdog did not speak for starved threads.

**Tried.** Counting a primary as starved only if each of its waits is also sixteen times its backups'. In one run each, on a machine that was busy besides, the term rose by 3 without that and by 6 with it, so it was not kept.
No election followed a handover or an early suspicion: the backups timed out. So the weighting of late echoes is not the cause.

**Undone.** Without that rule of e685683a, the term rose by 1, 2 and 4 at a load of 80, against 3 to 9 in five runs with it. So it may have made this worse, and is gone, but it was not the cause.

**Next.** Log which of the watchdog's conditions stops it speaking. They are progress within 0.3 s, work that runs away, and the five seconds for a turn.
