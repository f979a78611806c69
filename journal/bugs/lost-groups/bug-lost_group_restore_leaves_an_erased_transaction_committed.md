# A transaction that was lost whole stayed committed on its router

*2027-01-09 · lost-groups · fixed*

**Found by** an independent check, 2027-01-09. One router said `committed`, and the other `OutcomeUnknown`.

**Cause.** No ledger was left to list it, so it had no mark, and its router answered from memory.

**Fix.** A router's memory of a commit holds only in the epoch of that commit. After a loss it asks the groups, as any other does. If it first hears of the loss while it confirms a commit, it asks again.
Marking each session's watermark would not do: a router remembers the last number that it ran itself, which may be any beneath that.

**Test.** `test_a_repair_calls_a_transaction_committed_only_while_it_is_whole`, in `tests/test_lost_group_restore.py`.
