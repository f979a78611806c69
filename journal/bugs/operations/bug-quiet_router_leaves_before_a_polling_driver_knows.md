# A quiet router left before a polling driver knew

*2027-01-09 · operations · fixed*

**Found by** an independent check of clients, 2027-01-09.

**How it showed.** With `serverMonitoringMode=poll`, a driver chose a router for up to ten seconds after it had exited, and an `updateMany` failed.

**Cause.** The drain ended after a second with no command. Only a monitor that is waiting on its connection sees that close.

**Fix.** The drain also waits until each driver that may be polling has had a slow `hello`, which takes up to 11 s. A streaming driver's timing connection looks like a polling monitor, so connections are
counted by address and description, and each stream excuses one. A stream of Node's has none for its first ten seconds, and can then hide a polling client of the same description on the same machine.
A pool's connection that has never been used cannot always be told from a monitor's, and then the drain lasts until two seconds before `drain_s`.

**What failed.** At first it waited for streaming drivers too. Every idle router then took 11 s to stop, where it had taken one, and a test that restarts one within an election timeout failed.

**Test.** `a_driver_that_polls_is_steered_only_by_its_next_hello` (wire), and [the script](../../../tests/bugs/operations/quiet_router_leaves_before_a_polling_driver_knows.py).
