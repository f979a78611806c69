# Carrying out one decision deposed every primary

*2027-01-05 · limits · fixed*

**How it showed.** A transaction updated 330 documents of 16,000 fields each, under a shard key of 32 fields, and was acknowledged. Writing
it outlasted the election timeout, so the primary was deposed. Each successor was sent the same decision.

**Cause.** A decision staged all of its transaction's writes at once, and nothing counted what each cost.

**Fix.** Each write is counted, with the search for its shard key, and a commit stops after a turn's worth. It logs how far it has got in
the same entry as those versions. The transaction stays prepared, with every lock, until its last turn, so nobody sees a part of it and a
successor writes only the rest. A transaction in one group used to be written by its vote, with the same fault. One of more than 16 turns'
work is now prepared and decided like any other.

`shardCollection` checked the new key of every prepared write in one stretch too. If that is more than 16 turns' work, it now waits for their
decisions (`listing_by_a_new_shard_key_waits_for_prepared_writes_that_are_too_many_to_check`).

The vote itself is still one stretch. It only encodes what the statements worked out, and took 180 ms for 100,000 inserts on a busy machine.

**Tests.** `a_large_commit_is_written_a_turn_at_a_time`, `a_commit_counts_the_work_of_finding_its_shard_keys`,
`a_commit_that_is_cut_short_by_a_failover_is_finished_exactly_once` and
`a_large_transaction_in_one_group_is_prepared_so_that_it_can_take_turns_too`, in `crates/shard/tests/shard/prepared.rs`. The simulator's seeds
with short turns pause their commits too, and it checks that some did (`CommitPaused`).

**Cost.** A new kind of row. A large transaction in one group, from about 10,000 small inserts or 6 MiB, is logged twice. Not measured.

**An independent check** tried what can come between a commit's turns, in one primary (`crates/shard/tests/shard/half_written.rs`): queries and
inserts by a unique key, tallies, an index build, a drop, a handover, salvage, and a failover after every turn beside other transactions' increments.
It found [a unique key in two documents](../retries/bug-unique_key_seen_twice_between_turns.md) and [a tally of part of a commit](../queries/bug-coll_stats_counts_part_of_a_commit.md),
and mended both. With turns of two rows, 1,700 seeds of moves, renames, global indexes and counters passed. Kept pages, receipts, status queries and
backups were only read, or left to the seeds.
