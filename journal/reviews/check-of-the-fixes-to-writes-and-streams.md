# An independent check of the fixes to writes, capped collections and change streams

*2027-01-09 · queries · record*

An independent check read 35c7773f to a700d50b, b55a64b1 to d228fc28, 34dee5c1 and 77db188a, and tried them on real processes built from ad10a3fb.
Each find has a script and a passing control, and was also run on the build from before the fixes. The kinds are model-labelled, and the causes come from reading.

## Finds

| Script | Kind | Regression of |
|---|---|---|
| `large_validator_made_in_a_transaction_stops_every_router` | Stops every router, at each restart too | None: 0.3.0 has it |
| `collated_upsert_holds_up_every_upsert_of_its_shard_key` | Hang, in plain use | 35c7773f |
| `collated_filter_over_combining_marks_deposes_a_primary` | Stops a server | 046e4bb5 |
| `filtered_stream_with_lookups_freezes_a_router` | Stops a server | ea501821 |
| `update_lookup_misses_a_document_that_got_its_shard_key_later` | Wrong answer, though the manual's "or `null`" could excuse it | 32e4c585 |
| `tailable_cursor_waits_for_the_catalog_during_an_upgrade` | Hang | 573b273c |
| `upsert_of_a_capped_collections_oldest_match_never_ends` | Hang | None |
| `tailable_cursor_is_called_overtaken_after_an_upgrade` | False error | 573b273c |
| `undone_upgrade_leaves_a_capped_document_that_stops_backups` | Other | 8e432b91 |
| `filtered_stream_never_passes_a_long_transaction_when_memory_is_short` | Hang, at extreme settings | bd7acd5a and ea501821 |

## What held

- About 3,000 reads and writes by a collated `_id`, over six shard keys, agreed with MongoDB but for the refused `$natural` order. So they did with a new router and old nodes.
- 9,688 racing collated upserts, beside 820 moves and killed primaries, made no duplicate and lost no increment. With old nodes, upserts by `_id` still made twins, for 20 of 453 keys.
- 5,193 updates of shard keys during slow moves and kills were each read back rightly.
- Sixteen streams of many shapes agreed with a reference, and that with the data, through kills, pauses, moves, splits and short memory. One of the five runs had an old router.
- Under racing drops, renames and transactions, each `dropDatabase` found the replayed database empty, and each `create` came first. Such events outlived their group's removal. With one old router, two drops of one run did not find it empty.
- Restores to 25 times in each run of random changes of definitions matched, in new and mixed clusters. Three such migrations matched, but for a default `validationAction` that was spelt out.
- Sessions' IDs in events were right after `finalize`, through elections.
- Evictions finished after a timeout, a failover, a kill of every process, a rename and a move. Drops worked with the disks' reserve used up.
- A transaction that relied on a unique index was aborted when that went. No path took a measurement without a date, and `migrate` carried an old one.

## Changed tests

None is weaker. `interface.rs` and `hostile.rs` only gained an argument. `test_cut_off_streams.py` kept its case and gained one.
a700d50b changed the order expected by a test that was new in the same series, to the order of insertion. The other changes to tests add cases, or update `list.txt`.

## Runs that failed or could not tell

- The first try of creations died of the first find. The second tried to watch `admin`, by the check's mistake.
- Two streams stopped at an event of 18 MB, rightly, since they did not ask for splitting.
- One run passed its own time limit, and one was held up by the collated upsert. One had an unlawful setting, one lost its output, and one removed a group with the balancer stopped. All were run again.
- The overtaken cursor's first script could not tell, since the driver hides error 136. The last find's first control failed too: the trigger is the short wait, not the transaction's length.

## Leads

- An aborted transaction with a large validator should stop routers too, once its collection is evicted.
- A restore now invalidates a stream of its database, since it renames from another. The manual says only that it shows as inserts and a rename.
- A tailable cursor that was opened empty gets 136 if a client deletes the first document.
- d228fc28, on lost groups, and 34dee5c1 were only read. 77db188a was not tried during a long outage of the catalog.
