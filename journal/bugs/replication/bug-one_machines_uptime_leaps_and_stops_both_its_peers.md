# One machine's uptime leaps, and stops both its peers

*2027-01-10 · replication · open*

**Found by** [an independent check](../../reviews/moves-and-vouchings.md), 2027-01-10.

**How it showed.** A secondary came back with ten seconds more uptime, in a time namespace. The primary and the other secondary exited, and gave up their marks. 0.4.0 goes on serving.
No real machine's clock was tried.

**Cause.** [A peer's floor](../../decisions/lost-uptime.md) is timed by that peer's clock, and `UptimeWatch::meet` believes any one peer. Between two machines, a leap of one looks just like a loss by the other.

**A way to fix it,** which has not been tried. The third member can tell the two apart. A member that it has seen keep time, from before the accuser's sighting until now, need not heed that accuser.

**Test.** The script of this name.
