# An independent check of the fixes to archives, resumed restores and lost groups

*2027-01-09 · operations · record*

An independent check read the commits from "changes: describe only what a path can name and a stream can send" to "changes: ask in one place whether to record", and ran the unchanged
program on loopback. Its labels are model-labelled, and its causes come from reading the code. Each find showed at least twice, and passed with its trigger left out.

| Script | Kind | On e52a04ea |
|---|---|---|
| archiver_never_looks_again_for_what_its_store_has_lost | lost data | not run |
| resumed_restore_to_a_time_erases_writes_after_a_new_base | lost data | the same |
| restore_killed_as_it_tidies_up_erases_later_writes | lost data | the same |
| lost_group_restore_run_again_skips_a_doubt_in_silence | lost data | the same |
| lost_group_restore_undoes_deletions_made_as_the_loss_is_accepted | wrong answer | not run |
| lost_group_restore_of_one_collection_calls_half_committed | false status | passes: a regression |
| lost_group_restore_makes_later_commits_unknown | false status | passes: a regression |
| whole_restore_after_a_lost_groups_leaves_its_commits_unknown | false status | passes: a regression |
| lost_group_restore_leaves_an_erased_transaction_committed | false status | the same |
| resumed_restore_makes_a_kept_commit_unknown | false status | the same |
| resumed_restore_leaves_a_renamed_collection_without_expiry | other | not run |

## What held

- Three runs of random updates and changes of definitions, 14,500 operations in all, were restored to 45 times, equal to the byte. One had repeated names and misnumbered arrays. Two ran on
  a cluster of e52a04ea, one of them with its archiver too.
- `--lost-group` with capped collections, time series, hashed and dotted keys, odd `_id`s, deletions by TTL and in transactions, a killed primary, two groups lost at once or in turn, and groups
  removed before or after. Six ways of moving a document into the lost range were all named.
- The archiver made a gap when its last segments, or its whole folder, went.

## Runs that showed nothing

Three runs failed through the scripts' own mistakes: a wrong database name, an unsupported `collMod`, and a bad `--collection`. Another `--jobs` does not stop a restore from carrying on, and another order
of `--collection` is refused. Killing only the new build's routers makes no later commit unknown. The race at acceptance was missed once in three runs with retryable writes.

## Leads

- An emptied `bases/N` is not noticed, probably for the patrol's reason. `--list-times` offers times beyond a missing middle segment.
- A router that dies between accepting a loss and `keep_deletions` leaves no note, so the restore would only warn.
- The consumer `lost-GROUP` may never be released if the last run needs `--collection`, and a newer collection also lost ranges.
- Not tried: S3, logins, `--part`, users at a time, descriptions near 16 MiB, partitions, and the new `--lost-group` against old routers.
