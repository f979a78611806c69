# An independent check of the guards, the geometry and format 31

*2027-01-09 · security · record*

An independent check ran build e55d9709 as separate processes for about twenty minutes, on a busy machine. Its labels are model-labelled.

## Finds

Each repeated, and passed without its trigger.

| Script | What happens |
|---|---|
| `shapes_that_the_last_release_indexed_are_refused` | Small shapes that 0.3.0 indexed now get 146. Updates, `$near`, `validate`, moves, backups and restores then fail |
| `limit_on_work_shows_what_a_view_hides` | A view's reader spells out a hidden field by whether a filter gets 146 |
| `refused_indexes_with_a_time_limit_erase_the_audit_log` | Eight failing commands with `maxTimeMS: 1` displace all of `collections.log` |
| `one_collated_string_deposes_a_primary` | 16 MB of one letter under a Hungarian index causes an election |

## What held

- Fourteen kinds of view, against failing expressions, joins, text, nearness, `$meta` and `$collStats`.
- `dbAdmin` saw no value in index errors, `validate` or `explain`.
- `certificates` kept its key through four racing runs, a missing `ca.pem` and odd names.
- 2,500 random shapes had the same validity in both builds, and 400 queries the same answers. The 1,896 that the old build indexed were updated and deleted, and left no key.
- A store that the old build had wedged with a polygon came back, and got its index.
- Nine hard patterns (three refused as invalid) and ten hard texts each ended within about half a second.
- Clusters made by hand began at 31 with three members, while growing to five, and after the router was killed in `addShard` (twice; a third kill came too late). With an old router, catalog member or member of the first group they stayed at 30.
- 3,362 transfers through 48 moves, 7 killed primaries and 3 pauses of all nodes lost nothing. Totals were right, a stream gave each event once, and 656 updates of 300 KB were applied once each.

## Smaller things

- `dbAdmin` is refused the index options `bits`, `coarsestIndexedLevel` and `dropDups`. The manual names only filters and bounds.
- The first `addShard` fails while one catalog member is down. The manual asks only for the new group's members.

## Changed tests, by reading

- `costs.rs` no longer counts `ListExpired`: slightly looser, but that request goes by the clock.
- `outages.rs` also loses pings, and keeps its assertions: as strict.
- `test_restarting.py` keeps its assertions, but deletes the older of two marks, so it no longer checks a directory as a new node has it.
- The simulator runs format 30 only in the seeds that upgrade, so most faults no longer meet a closed gate. It also drops any message to a member out of range, not only answers to forgeries.
- 795937ce is stricter. 3f88dccf is as strict.
- The changed line of `cost.rs` is weaker: its lines meet at once, so it bounds nothing. The new case of shuttling lines covers the budget, but no case has two long lines that never meet.

## Not done

One probe of collations stopped at an unsupported variant, so its last four cases did not run. Settings were only read. Not tried: geometry in validators and partial filters, its memory, more than 30 groups (4da9a759), a saturated link (ccfd1e2c), a move behind inherited pins (4cfbdab9), `readSnapshot`, and the audit records of `$out`, the balancer and killed cursors. Abandoned commands, or ones that succeed and change nothing, may displace the audit log too.
