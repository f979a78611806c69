# Vouching for both ends of a move deleted the last copy of a range

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the fixes to vouching, 2027-01-09.

**How it showed.** Donor and recipient were vouched for on disks from before a move. The donor swept 50 documents that the recipient lacked.

**Cause.** `forgotten_departures` took it that the recipient had them. This came with reconciling itself.

**Fix.** Before it installs such a definition, the primary sets a checkpoint of its store aside in `given-up`, which raises `WaybillWritesGivenUp`. On a full disk the install waits.
Giving the range back would lose what the recipient has taken since. Only hiding the documents would leave them unreadable, and bar the range's return.

**Cost.** An operator must write the documents back, and until then they are on one disk. The donor cannot tell whether the recipient has them, so it always alerts. It stalls for a flush, once for each such collection.

**Test.** `tests/bugs/vouching_for_both_ends_of_a_move_deletes_the_last_copy.py`.
