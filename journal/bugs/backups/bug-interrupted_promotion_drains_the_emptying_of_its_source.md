# A promotion could not tell a stopped source's drops apart

*2027-01-10 · backups · fixed*

**Found by** an independent check, 2027-01-10, in two forms. A promotion that was run again, after its source had been emptied, applied those drops and said that nothing was lost.
And if the standby that had stopped the source was lost, a second one could not drain past an ordinary drop.

**Cause.** Two fixes in a row asked the wrong question: *who* had stopped the source. The first went by the process, and the second by a mark in the mode's serial. Either way a promotion took all drops or none.

| Option | Verdict |
|---|---|
| Put the time of the stop in its serial | The promoter picks that before the stop, so an ordinary drop can come after it. |
| End the drain at the time of the stop | Users and outcomes cannot be read at a time that is hours old. |
| **The first drop that a stopped source takes stores the time, and a drain leaves out later drops** | Chosen. `standbyStatus` gives it as `emptiedAfter`. |

The drain asks for the status after it has read a definition or the users, so it cannot meet such a drop without its record. It also ends if the source's mode has changed again, as when that has begun to follow another.
A whole copy is refused if the emptying began before its time. The mark is gone, and any standby of a stopped source can now be drained.

**Tests.** [The first script](../../../tests/bugs/backups/interrupted_promotion_drains_the_emptying_of_its_source.py) and [the second](../../../tests/bugs/backups/second_standby_leaves_writes_behind_an_ordinary_drop.py), which `make test` runs.
[An older one](../../../tests/bugs/backups/promoting_a_second_standby_drains_its_sources_drops.py) failed on the words "Nothing was lost", which are now true there. It now has a backlog, and requires all of it.
