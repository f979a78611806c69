# An insert that timed out left a capped collection past its cap

*2027-01-09 · limits · fixed*

Found by the independent check of the fixes to definitions, 2027-01-09.

It stayed at nearly twice its cap until the next insert.

**Cause.** The evictions that one step could not make belonged to the request.

**Fix.** The entry that stores the insert also lists the collection as *overfull*, and the primary, or its successor, goes on evicting. Trimming every collection that is past its cap would need no row, but updates, `collMod` and restores may leave one so on purpose. The row waits for the gate `OVERFULL`; until then an election forgets the list. A move does not carry it, so a collection that is handed over before its evictions end waits for its next insert.

**Test.** `a_successor_makes_the_rest_of_the_room_unasked` in `crates/shard/tests/shard/capped.rs`.
