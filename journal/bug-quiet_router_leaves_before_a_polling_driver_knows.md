# A quiet router left before a polling driver knew

**Found by** an independent check of clients, 2027-01-09.

**How it showed.** With `serverMonitoringMode=poll`, a driver chose a router for up to ten seconds after it had exited, and an `updateMany` failed.

**Cause.** The drain ended after a second with no command. Only a monitor that is waiting on its connection sees that close.

**Fix.** The drain also waits until each connection that may be a monitor's has had a slow `hello`. An idle router with drivers connected now takes up to 11 s to stop, not one.
A pool's connection that has never been used cannot always be told from a monitor's, and then the drain lasts until two seconds before `drain_s`.

**Rejected.** Sparing streaming drivers the wait. Their timing connection looks like a polling monitor, and only a guess by address could pair it with its stream. A command of theirs could also meet the exit.

**Test.** `a_driver_that_polls_is_steered_only_by_its_next_hello` (wire), and [the script](../tests/bugs/quiet_router_leaves_before_a_polling_driver_knows.py).
