# An independent check of the last fixes

*2027-01-09 · backups · record*

This is an independent check of the fixes from c5f65c3c to 1a69f2f9, except c4a89d8d to a3ad11c0. Its labels are model-labelled.
It found no loss of acknowledged data, and three regressions. Each passes its control, and passes on 0.3.0.

1. `restore_whose_parts_were_dropped_says_restored_and_does_nothing` (3 of 3). A lone marker counts as proof that the renames ended, even if an operator dropped the parts.
2. `sharding_an_emptied_collection_says_writes_were_given_up` (3 of 3). For ever after a vouching, an emptied collection's first layout counts as a forgotten move. The store is set aside, which is the condition of a paging alert.
3. `vouched_group_waits_for_every_group_after_a_vouched_catalog` (2 of 2). This is deliberate, and in the runbook, but not among the waits in the guarantees.

**What held.**
- 200 random `$merge` commands ran on MongoDB, on 0.3.0, and before and after `finalize`. Those that succeed in MongoDB agreed, except six. The two of those that were examined had capped targets. Failed ones leave different parts before `finalize`.
- 250 upserts into a long capped collection chose as plain updates did, wherever a hint or a total order decided.
- A donor set all its documents aside after four kinds of forgotten move.
- A loss was accepted beside a vouched catalog and group. A `$merge` outlived a loss that took none of its results.
- About 12,300 retryable writes and transactions took effect once each, through killed primaries, a paused router and the loss of a group with none of their documents. Both archives restored equal.

**Tests.** The changed runbook and tool tests, and the three conversion scripts, are as strict, given the changed promises. Four fixed scripts need `WAYBILL_OLD` and lack the note `upgrade`;
the drill heeds no notes, so it fails without that variable. Nothing in the repository sets it, so three open scripts are skipped, and `alone` skips a fourth.

**Runs that showed nothing.** The first run of the merges failed in its own set-up. A resumed restore did not blame an old loss. A failed `$merge` skips earlier results on 0.3.0 too. Six tries did not interrupt a `dropDatabase`.

**Not run.** A donor whose disk is full when it must set its store aside; late reports within backups; the fixes to import, export, migration, S3 and resync.
