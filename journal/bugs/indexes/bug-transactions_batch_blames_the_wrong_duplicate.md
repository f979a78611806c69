# A transaction's batch blames the wrong duplicate

*2027-01-10 · indexes · fixed*

**Found by** the independent check of unique indexes, 2027-01-10.

**How it showed.** The second of three inserts repeated the first, in another group. The error named the third, and counted two as inserted.

**Cause.** The third's failure aborted the transaction in its group, so the second was checked there without the transaction's own writes. A key that the transaction had freed there was likewise blamed wrongly.

**Fix.** In a collection with a spanning index, a group keeps a failed transaction until its router aborts it. It answers only `CheckKeys` for it, and never votes for it. Its locks last up to two round trips longer. A transaction's request also no longer follows a later route that has a new spanning index, since its round was planned without that.

**What failed.** Remembering the batch's keys in the router would have missed the transaction's earlier commands.

**Test.** `test_a_transactions_batch_blames_its_first_duplicate_whatever_it_wrote_in_the_group_of_a_later_one`, and the script.
