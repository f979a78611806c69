# Exceptions that the fixes added

*2027-01-05 · transactions · record*

A weaker promise is no fix. So an independent check compared the documents at c43cd52 with those of 59a52e3, and with [the list of promises](../../drills/promises/PROMISES.md). These are the places
where they now allow an error or a wait that they did not. Each must be the recorded cost of a fix, or have an argument that nothing else keeps the promises, or be a known issue.
The rows for fixes since c43cd52 were added afterwards, from those fixes' pages, and were no part of that check.

## Errors in place of answers

| Against | The documents now say | Why |
|---|---|---|
| P12 | A snapshot moves less often, and the transaction gets a write conflict. One that only reads may have to run again | The costs of [rechecking in full](../bugs/limits/bug-lost_update_after_limited_cursor.md) and of [the roll call](../bugs/clocks/bug-clock_jump_behind_a_cut_hides_a_write.md). A reader that locked [was always so](suspects.md#a-reader-that-locked) |
| P77 | A write that has lost for 5 s holds up later writes, and aborts a later transaction | The costs of [ending its hang](../bugs/transactions/bug-overtaken_write_gets_a_conflict.md), [also behind transactions](../bugs/transactions/bug-sorted_write_starves_behind_long_transactions.md) |
| P77 | A rename of a collection that is being drained can be refused after 30 s | The cost of [letting the drain end](../bugs/sharding/bug-renames_starve_a_drain.md). A refusal is an end |
| P46, P75 | A group limits what it holds open and prepared, and aborts what is past that | The costs of bounding [a takeover](../bugs/limits/bug-prepared_transactions_depose_every_successor.md) and [memory](../bugs/limits/bug-open_transactions_fill_a_primary.md). There is room for the brief's 3,000 and 10,000 |
| P49 | A router that has refused a connection ends idle transactions after 5 s | The cost of [freeing their locks](../bugs/transactions/bug-full_router_leaves_documents_locked.md) |
| P31 | A router that hears from too few seats closes the connection | [No label would be true](../decisions/one-fate.md) |
| P25, P57 | On a nearly full disk a commit is aborted, and with the last 32 MiB a status is refused | The cost of [keeping the reserve](../bugs/storage/bug-commits_overrun_the_disk_reserve.md). A status is permanent only once it is stored |
| P25, P30, P33 | After a group's loss is accepted, a status or a retry can fail with `OutcomeUnknown` | The record went with all three disks, and either answer could be false: [a status](../bugs/lost-groups/bug-lost_group_calls_its_commits_aborted.md), [a retry](../bugs/lost-groups/bug-retry_applies_twice_once_its_receipt_is_lost.md) |
| P33 | So can a write that is not retryable, if it was in flight at a loss, though it may never have run | The cost of [not applying it twice](../bugs/lost-groups/bug-plain-write-applies-twice-after-a-loss.md) |
| P34 | So can a write to a view, once the catalog has been vouched for, if its copies disagree | The cost of [not reporting a forgotten refusal](../bugs/lost-groups/bug-vouching_forgets_a_refusal.md). What is left of that is a known issue |
| P10 | After a loss, a read at a time between a transaction's prepare and the acceptance fails with `SnapshotUnavailable` | The cost of [not seeing half of it](../bugs/lost-groups/bug-read-sees-half-across-a-loss.md). A snapshot that is far ahead still can, which is a known issue |
| P25, P30 | A restored cluster's status can be `OutcomeUnknown`, for a commit at the moment of the backup | It was a false `aborted`. **An exact answer is possible**, with a time for each commit in the ledger, and [was not built](../bugs/backups/bug-restore_calls_committed_transactions_aborted.md) |
| P28 | A status that is asked of an unknown session refuses that number to whoever uses it | The cost of [making `aborted` true](../bugs/retries/bug-status_of_an_unheard_session_says_aborted.md) |
| P29 | A retryable write that its seats do not answer can take a transaction's number | [It cannot be avoided](../bugs/retries/bug-retryable_write_takes_a_transactions_number.md) with promise 5, and is a known issue |
| P29 | After the restore of an earlier release's backup, a commit under a write's number is acknowledged | [That backup does not tell them apart](../bugs/transactions/bug-commit_is_acknowledged_for_a_write_that_took_its_number.md). It is a known issue |
| P57 | A full catalog refuses retryable writes to views and missing collections | The cost of [keeping their verdicts there](../bugs/retries/bug-paused_refusal_disagrees_with_a_miss.md). That it can also stop [a renamed collection](../bugs/catalog/bug-full_catalog_stops_reads_of_a_renamed_collection.md), or [a moving one and backups](../bugs/sharding/bug-full_catalog_strands_a_move.md), are known issues |
| P41, P64 | `collStats`, `dbStats` and the start of a backup fail if drops leave no settled moment for 20 s | The cost of [never listing a state that did not exist](../bugs/backups/bug-backup-amid-a-drop.md) |
| P65 | A backup of 59a52e3 may come back without an index or a shard key, and the restore then exits 1 | The cost of the limits on work and of a smaller language. [Every document comes back](../bugs/backups/bug-first-release-backup-refused-whole.md) |
| P44, P75 | A query that waits for a group can fail for memory, and a large join with `QueryPlanKilled` | The costs of serving [other reads](../bugs/transactions/bug-waiting_scans_block_reads_in_healthy_groups.md) and [that join](../bugs/transactions/bug-large_join_waits_for_unrelated_group.md) meanwhile |
| P44 | A router that alone is cut off from the catalog for 15 minutes refuses users | The cost of [not honouring revoked roles](../bugs/security/bug-cut_off_router_honours_revoked_roles.md) |
| P72 | Losing a role ends only what used it | [The old promise was the bug](../bugs/security/bug-tenant_kills_any_users_sessions.md) |
| P39 | Some features are now refused by name | Each gave a wrong answer: [`create` and `createIndexes` in a transaction](../bugs/indexes/bug-aborted_transaction_leaves_its_index.md), [`config` in a snapshot](../bugs/transactions/bug-snapshot_begun_in_config_reads_at_time_zero.md), [forms of dates](../bugs/queries/bug-wrong_answers_dates-unread-forms.md), [the natural order](../bugs/queries/bug-wrong_answers_admitted-natural-order.md), [some patterns](../bugs/queries/bug-wrong_answers_expressions-case-property.md), [repeated arguments](../bugs/queries/bug-wrong_answers_expressions-repeated-names.md) |

## Waits

[The waits for an election](waits-that-remain.md) have a page of their own. These are the rest.

| Against | The documents now say | Why |
|---|---|---|
| P44 | A transaction needs three of five seats, and a retryable write waits for them for half a second | The costs of [one fate](../decisions/one-fate.md#what-it-costs), and of [extending it to writes](../bugs/retries/bug-retryable_write_takes_a_transactions_number.md) |
| P25 | `aborted` needs every group, with a token too | The cost of [its never changing](../bugs/retries/bug-status_turns_from_aborted_to_committed.md) |
| P50 | A primary with a bad link may lead for five seconds longer, while it sends large entries | The cost of [not deposing a sound one](../bugs/limits/bug-large_entries_hold_up_heartbeats.md). That makes eight, of the ten that are promised |
| P44 | A transaction that has lost twice keeps its locks for up to a second of another group's election | The cost of [letting it commit](../bugs/transactions/bug-slow_statement_is_wounded_for_ever.md) |
| P44 | A join that cannot be held back waits for a group that is slow, but has a primary | The cost of [not waiting for a stranded write](../bugs/transactions/bug-large_join_waits_for_a_stranded_write.md). It used to wait for any group |
| P44 | A read by `_id` without the shard key asks every group | The cost of [one order of twins](../bugs/sharding/bug-move_changes_which_twin_is_read.md). Any group may hold a match |
| P44 | A drop, a rename over a collection and a tally wait for the transactions that are prepared there | They need those documents: [a drop](../bugs/catalog/bug-drop-seen-before-a-write-that-it-took.md), [a tally](../bugs/queries/bug-coll_stats_counts_part_of_a_commit.md) |
| P44 | Once a loss has been accepted, a retryable write by a new route waits for a listing of the groups | The cost of [not applying it twice](../bugs/lost-groups/bug-cut_off_router_counts_forgotten_losses.md) |
| P44 | A successor needs the catalog for older collections, and a group that was vouched for speaks for no view | The costs of serving no [stale route](../bugs/sharding/bug-successor_serves_a_stale_route.md) or [view](../bugs/catalog/bug-view_waits_for_the_catalog_and_its_sponsor.md). **They need not last for good**, and are [a known issue](waits-that-remain.md#after-lost-disks) |
| P44 | A change of shard key across groups takes a third round, in its own groups | The cost of [leaving no second copy after a loss](../bugs/lost-groups/bug-lost_refusal_copies_a_document.md) |
| P60 | A move waits for a prepared pin anywhere in its collection | The cost of [preventing write skew](../bugs/sharding/bug-range_leaves_a_prepared_pin.md). **It is wider than it need be**: a pin that named its range would hold only that. It is [a known issue](../bugs/sharding/bug-move_waits_for_a_pin_in_another_range.md) |
| P62 | A move that writes outrun pauses them for longer | The cost of [its ending](../bugs/sharding/bug-moves_give_way_for_ever.md) |

## Differences from MongoDB

P39 allows the differences that are listed, and [the list](../../docs/reference/query-language.md#what-differs) has grown. None of the new lines is a fix's cost, but for [the three that follow 8.0](../bugs/operations/bug-announces-8-and-follows-6.md).
The others were found by [comparing](../decisions/same-answers.md#seeds-that-replay), and left on purpose. They succeed with another answer than 6.0.5's, and only the last has a script.

| Difference | Why it was left |
|---|---|
| `$zip` with a missing default; `$sum` of a small double beside integers; a decimal logarithm of infinity | MongoDB moves values to the wrong column, loses the double, and has the wrong sign |
| A decimal NaN that a sum makes has no sign | A NaN's sign has no meaning, and no comparison sees it |
| The place of a field that is set again after `$group` or a join | [MongoDB gives either order](../bugs/queries/bug-copied_document_forgets_a_removed_fields_place.md) |
| A sort of the one match of an `_id` succeeds, where MongoDB refuses parallel arrays | The document is the right one. It is [a known issue](../bugs/queries/bug-sort_of_one_match_differs_from_mongodb.md) |
