# A batch that had stopped went on in a late copy

*2027-01-05 · retries · fixed*

**How it showed.** An ordered batch began with a filter that can match no shard key, and [failed there for its `let`](bug-retry_fails_at_its_own_now.md). During an election a late copy matched nothing there, and applied the next write.

**Cause.** Such a write's receipt went to [any group that answered](../queries/bug-empty_filter_waits_for_one_group.md), on the ground that all copies get one answer. They need not, if the command uses its time, or if the write hints at an index that is made or dropped meanwhile.

**Fix.** In those two cases the receipt goes to the session's receipt group (`WriteOp::receipt_home`). `Variables::has_used_time` says the same in every copy.

**Tests.** The script, and `an_ordered_batch_that_stopped_at_a_filter_for_no_key_does_not_go_on_in_a_late_copy` in `router/receipts.rs`. Both fail without it.

**Cost.** Such a write waits for that one group's election. Its copies must meet somewhere.

## Independent check

**It holds.** The test fails with the rule taken out. By reading, only a filter that excludes every key or is malformed gets another home, so no other write waits for a new group. Time is the only thing that can make a binding fail in
one copy alone, since `$rand` and `$function` are refused. A `let` that fails in every copy also waits for the one group, which it need not.
