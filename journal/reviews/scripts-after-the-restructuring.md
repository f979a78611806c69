# Every fixed bug's script, after the restructuring

*2027-01-08 · testing · record*

Most of the older scripts had not been run since two rounds for commits, MongoDB 8's answers and the new structure of the shard and the router.
An independent check ran all 217 that `tests/bugs/list.txt` calls fixed, on a `quick` build of 752810d2. The 207 that need little memory ran seven at a time, and the other 10 one at a time.
The load was 52 to 147 on 32 cores. **215 were gone, one showed, and one could not tell.** Neither was for the load. The three open bugs were not run.

## `expired_sessions_slow_every_move` showed

A move took 0.02 s before, and 0.35 s after 20,000 sessions had expired, at a load of about 120. The script allows 0.16 s.

The first guess was the load. To test it, a copy timed ten moves in a row, there and back, with old and new builds side by side at a load of 53 to 60:

| Build | Runs | First move | Second | The other eight |
|---|---|---|---|---|
| f7cc7526, the last release | 3 | 0.03 s | 0.02 to 0.03 s | 0.02 to 0.05 s |
| fe1dea2a | 1 | 0.47 s | 0.29 s | 0.02 to 0.03 s |
| 752810d2 | 3 | 0.51 to 0.58 s | 0.19 to 0.51 s | 0.02 to 0.15 s |
| With the fix | 1 | 0.03 s | 0.02 s | 0.02 to 0.03 s |

So it was a change in the server. The second guess, that retiring or publishing had slowed down, was wrong too: what was slow was the first move in each direction.

**Cause.** A [feed](../decisions/moves-keep-their-progress.md) logs every session that changes until two minutes after its last move, and the next move sends that log.
The script makes sessions expire 900 times sooner, but `test_expiry_speedup` did not shorten those two minutes. So the feeds of its first moves outlasted, in effect, 30 hours.
At the true speed an unused feed ends long before a session in its log can expire, so no real cluster was affected. A move that is stalled for an hour does keep its feed, up to 2,000,000 rows.

**Fix** (dc9fe744). The two minutes are `ShardConfig::feed_lifetime`, which that setting shortens with the rest. The script is unchanged, and gave 0.02 s and 0.03 s at a load of about 60, and 0.02 s twice at 33.
The other three scripts that use the setting passed again, as did `many_sessions_keep_a_drain_from_ending`.

**Tests.** `a_feed_ends_before_its_sessions_expire_at_any_speed_of_expiry`, in the server, fails without the fix.
`a_move_carries_no_session_that_began_and_expired_since_the_last_move_to_that_group`, in `router/receipts.rs`, counts what a move carries. It does not depend on the fix, and was seen to fail when feeds were kept for hours.

## `export_and_import_change_data_silently` could not tell

At a load of about 70 it ended with error 20. It was out of date: it read `local.rates` even when its insert had been refused, and a read of a missing collection in `local` is now refused too.

Its replacement (ad912be5) takes a collection that is not listed for empty. It also asserts that each accepted insert is read back, so it cannot pass on empty collections. It passes.
**The check wrote the replacement, so that has no independent verdict yet.**

A new cluster refuses two of the script's four names, so that part was staged by hand. f7cc7526 stored `local.rates` and `freight.system.notes`. 752810d2 opened that cluster, exported both, and imported both after a drop.

## The 31 scripts that came with the last list of bugs

All have a copy in `tests/bugs`, and are listed as fixed. Three copies differ from their originals, and ten more use `_answers.py`, whose comment differs. Those 13 originals were run too, at a load of about 140, and 12 were gone.

The original of `runbook_for_a_lost_group_erases_the_healthy_groups_writes` showed: 190 writes survived the loss, and none the repair. It repairs with `--drop`, which erases them by design, and it says to change `REPAIR` when the runbook changes.
The runbook now says `--lost-group` and warns against `--drop`, and so does the restore's refusal. The copy differs in that line alone, and keeps all 190. **Verdict: as strict.** The other copies differ only in comments.

## Passes that say less than they seem to

- `split_list_misses_undefined_shard_keys` compares two counts, and both are now 0, since null no longer matches `undefined`. Its bug cannot arise under that rule, so it guards only against the rule's return.
- `status_turns_from_aborted_to_committed` sees `pending` after `aborted` while a group is paused. So it does on f7cc7526, and the guarantees allow it.
- The comments of 73 scripts give a cause in one of 38 files that have since moved. No script reads such a file.

After the run, b75f4614 let pipelines join views. The ten scripts about views or joins passed again on dc9fe744. The rest were not repeated.
