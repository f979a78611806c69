# A batch of sorting pushes deposed a primary

*2027-01-09 · limits · fixed*

**Found by** the independent check of writes, 2027-01-09.

**How it showed.** Each batch of updates that sorted 400,000 items by a field caused an election. [The script](../../../tests/bugs/limits/batch_of_sorting_pushes_deposes_a_primary.py) shows it.

**Causes.** The sort looked its field up at every comparison, which cost twice what it was charged. But mending that did not stop the elections. Heartbeats were made at the start of a turn, and sent at its end.
So two turns of 0.65 s, of which the first began just before one was due, made a silence of 1.3 s.

**Fix.** Each item's field is found once, so this sort now fits its budget. A long turn ends by repeating the heartbeats, and [the watchdog repeats them meanwhile](../../decisions/long-turns.md).

**Cost.** A sort takes more memory while it runs: each item's key is held beside it.

**Test.** `test_a_long_array_is_sorted_by_its_fields_within_the_budget`, and those of [the large transaction](bug-large_transaction_deposes_its_primary.md).
