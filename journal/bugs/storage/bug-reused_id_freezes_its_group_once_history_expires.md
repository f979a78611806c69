# A reused `_id` took its group down when its history expired

*2027-01-10 · storage · fixed*

**Found by** an independent check of 0.4.0.

**How it showed.** After 20,000 inserts and deletes of one `_id`, an update in another collection waited 61 s, and the group had six elections. `migrate` did that to any busy document.

**Cause.** Removing the versions was quadratic, on every member's writer. The primary then handed over to members that were as far behind, and none could serve.

**Fix.** [A removal is bounded](../../decisions/long-pasts.md), and [the lead goes to no store that is far behind](../../decisions/slow-stores.md). The same update now waits 0.1 s at most, with no election.

**A wrong guess.** The script's own writes seemed to slow down as the past grew. They do not: a round took 3.2 ms after 1,000 and 2.6 after 10,000. Each write waits for the one before, so the first expire while the last are still to come.

**Test.** `neither_a_removal_nor_a_read_steps_over_a_documents_whole_past` counts RocksDB's steps. `a_reused_key_never_shows_an_earlier_life_and_leaves_no_row_in_the_end` mixes removals with folds, compactions and crashes.
