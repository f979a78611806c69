# What a restore in place says of the commits that it erases

*2027-01-08 · backups · current*

**The problem.** `restore --drop` into the cluster that was backed up left the groups' ledgers as they were. So a transaction whose writes had just been erased was `committed`,
its repeated commit was acknowledged, and a retryable write's retry was answered from its receipt. [A script](../../tests/bugs/backups/restore_in_place_calls_erased_transactions_committed.py) showed the first, every time.

**What to say.** `aborted` would be false wherever the transaction also wrote to a collection that the restore left alone, and a ledger has one bit for a number, with no collection and no time.
So the answer is `OutcomeUnknown`, for every commit that the backup lacks, if the restore replaces anything. One that replaces nothing changes nothing.

| Option | Why not, or why |
|---|---|
| A mark for each session in each group's ledger | It must follow moves, removals and backups, and a lazy one is paid for by every write. Not built. |
| A flag that says "a restore is under way", then a list | A restore that is abandoned would leave every later commit unknown. Not built. |
| Keep the whole ledger and the whole backup for each restore, and compare them when asked | Three documents for each session and each restore. Not built. |
| **List the difference among the restored outcomes** | Nothing for a session that has been idle since the backup. Later backups inherit it, and the refusal of replays already reads it. |

The tool labels each restored outcome with its backup's name, since an earlier restore of a *later* backup must not vouch for what this one erases. It marks twice: before the
first rename, in case it is interrupted, and after the last. A mark is never taken back, even by restoring a backup that has the commit, since that one may not cover the same collections.

**A router that has not heard.** Routers read the count of restores once a second, which a status straight after the restore beats, and a router that is cut off from the catalog never reads it.
Asking the catalog each time would make `committed` wait for its elections. So the restore gives the count to every group, and a router asks three at random, and takes the first answer, before it reports an earlier commit.
A retry meets the new collection's entry, and so the count, except that a search used to take a receipt by a stale route. A group that has the count now refuses that route.

**Cost.** One more round trip for a status of `committed` and for a repeated commit, and none for a first commit. A restore that replaces reads each ledger twice, with one read of the catalog for each session in it. Not measured.

**Limits.** A collection that was dropped by hand and then restored was erased by the drop, so its transactions stay `committed`, as after any delete. A write that commits between the first mark and its
collection's rename can have its retry acknowledged for a second after the restore ends; applications are to be kept away until then.

**Tests.** `crates/router/tests/router/erasures.rs`, and two in `tests/test_restored_outcomes.py`.
