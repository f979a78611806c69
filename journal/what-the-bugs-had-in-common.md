# What the bugs had in common

[Over three hundred bugs](bugs/README.md) have a page. Most are a sibling of an earlier one: the same mistake, in another command, at another size, or
after another fault. These are the mistakes. The grouping is a model's reading of the pages' causes, and not a count.

## Silence was taken for "no"

A group that has no record of something may have refused it, may never have heard of it, or may have lost it. A successor to a lost group
[refused what its predecessor had voted for](bugs/lost-groups/bug-lost_group_aborts_an_acknowledged_transaction.md), and [took a retry for a new write](bugs/lost-groups/bug-retry_applies_twice_once_its_receipt_is_lost.md).
A restore [took a missing part to have been renamed](bugs/backups/bug-resumed_restore_skips_missing_collections.md). A read error [passed for the end of the log](bugs/storage/bug-unreadable_log_segment_passes_as_sound.md).

**Ask:** what else could this absence mean? "Unknown" must be an answer of its own.

## An answer was given and not recorded

A refusal is an outcome too. If nothing stores it, a late copy of the request meets another state and succeeds.
So went [a refused insert](bugs/retries/bug-refused_insert_takes_effect_later.md), [a write to a view](bugs/catalog/bug-write_refused_for_a_view_runs_later.md), and
[a transaction that one router had called aborted](bugs/transactions/bug-transient_error_then_half_commits.md). The tools made the mirror image, by
[repeating a command whose first copy could still run](bugs/backups/bug-import_repeats_drop_and_loses_documents.md).

**Ask:** if a copy of this arrives in an hour, through another router, what stops it?

## A name was trusted to mean one thing

Names are used again, by [a group that was formed anew](bugs/sharding/bug-removed_group_formed_again_is_believed.md), [a machine that took another's place](bugs/replication/bug-old_machine_returns_after_its_name_was_taken.md), or
[a view that replaced a collection](bugs/catalog/bug-snapshot_changes_when_a_view_takes_the_name.md). A store [did not say whose it was](bugs/storage/bug-another_groups_store_is_trusted.md), and
[an `_id` need not be one document](bugs/queries/bug-graph-lookup-drops-twins.md).

**Ask:** which incarnation is meant, and who checks?

## Two features met

Each was right alone. A rename [during a drain](bugs/sharding/bug-rename_during_drain_loses_collection.md) destroyed its collection, and one [during sharding](bugs/sharding/bug-rename_during_sharding_leaves_key_behind.md) left the key behind.
A snapshot that moved forward did not check [a limited cursor](bugs/limits/bug-lost_update_after_limited_cursor.md), or [a shared increment's guard](bugs/sharding/bug-shared_guard_is_false_at_the_moved_snapshot.md).
Random load seldom makes such meetings, so they have to be staged.

**Ask:** what else can run between these two steps? Allow only what is known to be safe, so that a new feature is refused until someone has thought.

## One thing was bounded, and not their number

A budget on [one key](bugs/limits/bug-costly_shard_keys_depose_a_primary.md), [one request's errors](bugs/limits/bug-failed_multi_updates_fill_a_router.md) or [one definition](bugs/limits/bug-large_definitions_fill_every_primary.md)
did not bound a thousand. A limit in [rows](bugs/limits/bug-large_receipts_depose_a_primary.md) did not bound bytes. Work that is replicated
[deposes each successor in turn](bugs/limits/bug-prepared_transactions_depose_every_successor.md), so one request could stop a group for good.

**Ask:** what is the largest product of the sizes that a client controls?

## Giving way had no end

[Sharding and a drain](bugs/sharding/bug-sharding_and_draining_never_end.md) undid each other, as did [a move and a rename](bugs/sharding/bug-move_and_rename_starve_each_other.md).
[An `updateMany`](bugs/transactions/bug-update_many_never_ends_beside_a_busy_document.md) chased one document for ever. No check of safety sees this.

**Ask:** [why does this request end?](decisions/why-each-request-ends.md)

## A request needed a group that held none of its data

A record had to go somewhere, and [any group would do](bugs/transactions/bug-writes_need_an_unrelated_group.md); or [only the catalog could confirm a view](bugs/replication/bug-views_stall_while_the_catalog_elects.md).
Then one election stopped what should have gone on. The fixes added copies and fallbacks, and [those had bugs](bugs/catalog/bug-view_left_without_its_sponsor.md) of the first three kinds.

**Ask:** with each group silent in turn, what waits?

## A clock was believed

[One fast machine](bugs/replication/bug-one_fast_machine_expires_documents_early.md) expired documents early, and so did [one slow one](bugs/clocks/bug-slow_clock_expires_fresh_documents.md).
A router's clock kept up [only with those that it heard](bugs/clocks/bug-clock_jump_behind_a_cut_hides_a_write.md).

**Ask:** does this hold if one clock is an hour out, and its machine is cut off?

## MongoDB's behaviour was assumed

[Dates](bugs/queries/bug-wrong_answers_dates-arithmetic.md), [dotted names](bugs/queries/bug-wrong_answers_validators_and_views-dotted-names.md) and [the order of fields](bugs/queries/bug-wrong_answers_admitted-field-order.md)
each followed a sensible rule that was not MongoDB's. **Ask** [a real one](reviews/checking-against-mongodb.md).

## What ended a family

A patch for one story usually left its siblings. What ended a family was a change of design, at a price: [claims](decisions/one-fate.md) for IDs with two fates,
[one budget](decisions/work-budget.md) for costly input, and [a second round](decisions/ratify-every-commit.md) for commits across a loss, which replaced several patches.
