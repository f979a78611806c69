# A slow primary of five kept the lead while one member was down

*2027-01-09 · replication · fixed*

**Found by** the independent check of members, 2027-01-09.

**How it showed.** A throttled primary made every write take hundreds of milliseconds. With all five up it handed over in seconds; with one backup dead, never.

**Cause.** The primary took the blame only if its path to every peer was late and every backup called all the others prompt. A dead member is neither.

**Fix.** Among five, the verdicts leave out one peer that has stopped answering (`replica/src/echo.rs`). The last word of a backup that has stopped answering no longer counts, on its disk either.

**Cost.** The backups take four heartbeats to find that the peer is gone, so such a handover comes that much later than usual.

**Test.** `a_slow_primary_hands_over_while_one_member_is_down_but_not_while_two_are`.
