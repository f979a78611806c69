# A removal blamed cursors for a catalog short of room

*2027-01-09 · storage · fixed*

**Found by** the independent check of clients and streams at 0.3.0, 2027-01-09.

**How it showed.** `removeShard` waited for room to hand over the group's history, and said that it was waiting for transactions and cursors.

**Cause.** `finish_removal` recorded its failure nowhere, so the note was a guess.

**Fix.** It leaves the failure's message in the group's document, within the reserve, for whichever router is asked. That covers every step, and a catalog that is quite full.

**Test.** `a_removal_says_that_it_waits_for_room_for_the_history` (router), and [the script](../../../tests/bugs/storage/removal_blames_cursors_for_a_catalog_short_of_room.py).
