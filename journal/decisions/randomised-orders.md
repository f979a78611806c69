# A randomised test that looks for one order

*2027-01-05 · operations · current*

`crates/router/tests/router/orders` grew from the throwaway test of [a hunt](../reviews/third-hunt-ddl.md). A run sends 150 commands, up to six at once, over four names on the router's harness.
Meanwhile primaries are lost, routers are paused and restarted, clocks disagree, and messages are delayed and repeated. An oracle keeps every state of a sequential model that explains the
answers so far, and the run fails when none is left. CI runs 24 seeds. For more:

    WAYBILL_ORDER_SEEDS=1000..2000 scripts/cargo test -p waybill-router --test router some_order

It now also has twins, `updateMany`, `deleteMany`, `$merge`, TTL indexes and `dbStats`, and a backup is checked even while collections are dropped and renamed.

## Found

- [`updateMany` and `deleteMany` skipped a document](../bugs/sharding/bug-update_many_by_a_route_from_before_sharding.md), in one run of about 900.
- [A backup lacked a collection that was still in use](../bugs/backups/bug-backup-amid-a-drop.md), in two runs of about 5,000.
- [A write that had run was refused](../bugs/retries/bug-retry-refused-once-its-name-is-a-view.md), once its name was a view's.
- The repeat of a miss was refused for a view, in one run of about 3,000. By its log, the miss had reached all groups but one that was electing, and its router then found the view, and answered from one group's receipt.
  Once two groups were draining, the repeat asked the group that had none. `a_miss_that_a_view_cut_short_is_repeated_whichever_group_is_asked` stages it. [Receipts for refusals](../bugs/catalog/bug-write_refused_for_a_view_runs_later.md) ended
  that case, and left one in which the first router dies, which [is fixed too](../bugs/retries/bug-refusal-that-a-group-never-stored.md). The test was seen to fail in each case.

## Commands that last

Faults that come without a break can keep cutting a move short. So they now stop while any command is 45 s old, and it must end within another 45 s.
In about 700 runs, of which a fifth had a fault every 10 ms, some 90 commands got that old: half of them moves, and most of the rest backups and `dbStats`. All ended.

## What it does not check

- A refusal needs no reason: the model asks only that the command had no effect. The exceptions are a missing or taken name, a view, and the validator.
- A run whose oracle would need over 30,000 states ends early.
- Replication is the simulator's to test. No group is lost for good or vouched for, and no disk fills.
