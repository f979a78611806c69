# Checking change streams and frameworks through outages and an upgrade

*2027-01-09 · lost-groups · record*

An independent check of 9fbb3a5f, on real processes. It also read the changes to `wire`, `router`, `shard` and `document` since ca25c8c2.
The kinds are model-labelled, and the causes come from reading. Every find came from reading or a probe, and none from the runs under load.

## Finds

Each script showed its bug at least twice, and its control said OK.

| Script | Kind | Regression since 0.3.0 |
|---|---|---|
| `last_releases_backup_is_refused_for_a_collated_partial_index` | Lost data: a backup is refused | b9eef011 |
| `open_stream_skips_writes_after_vouching` | Wrong answer, after several faults together | No, by reading. The script cannot tell there |
| `vouched_group_that_records_changes_waits_for_a_transaction_in_doubt` | Hang | Yes |
| `held_history_that_fills_the_catalogs_disk_cannot_be_released` | Hang | No |
| `stream_that_resumes_in_an_outage_is_not_called_resumable` | Other. Socket.IO delivered 397 of 2,916 stored broadcasts, in one run | No, by reading |
| `plain_filter_fails_beside_two_megabytes_of_spanish_text` | Other, in plain use | b9eef011 |
| `filtered_streams_share_no_work_with_logins` | Other, in plain use | a09d0578 |
| `explain_shows_an_index_that_a_views_reader_does_not_get` | Other, in plain use | 828500f8 |
| `restore_of_one_collection_ends_streams_with_lookups` | Other | Yes |
| `stale_router_ends_a_stream_that_could_resume_elsewhere` | Other | No, by reading |
| `vouched_catalog_reports_a_retention_that_groups_do_not_keep` | Other | No |

## What held

- **Rolling upgrades.** Six runs with logins went forward from 0.3.0, back, forward again and through `finalize`, and then removed a group. They had kills, pauses, moves, transfers and random changes of definitions.
  Four streams were compared, one of which kept resuming on either router. They agreed on every change to a document, among about 157,000 events. Their replay matched the data, the pre-images and the 22,151 acknowledged transfers.
  The checker did flag two things that this build fixes: old routers describe indexes differently, and before `finalize` a collection that a transaction's insert makes has no `create` event. A seventh run, on this build alone, had neither.
- **Frameworks with `replica_set`.** In 110 s of killed and paused primaries and paused groups, nothing failed: 4,143 Socket.IO broadcasts, 2,937 Parse transactions, 38 Celery chords and pings, and 35 runs of the Spring service.
- **Full disks, with logins.** A restarted router logged in, watched and committed while the catalog had no room at all. Streams opened while the data group had none.
- **Vouching.** Two vouched groups that shared a transaction in doubt both came back. So did one whose partner was lost, once that loss was accepted. A tailable cursor whose last document was lost ended.
- **Cursors in transactions.** Thirteen kinds of cursor, on unsharded and sharded collections and a time series, showed none of three kinds of later write. `updateLookup` told collated twins apart.

## Runs that failed or could not tell

- Two more runs of the frameworks paused every node for 6 s at a time, and one also restarted the router. No Parse transaction was partial, and every stored broadcast was delivered. Twenty broadcasts were never stored, and Spring failed 11 of 50 runs, ten of them with error 6 as it started.
- In one of those, **Celery's worker exited**, when its tailable cursor got the cut-off router's error 6. That error is as documented. By Celery's code, a closed connection would have made it reconnect.
- In the other, **the worker went on with tasks, but answered no more pings**. pymongo probably hid error 43 from its tailable cursor after the router's restart. That was not confirmed, nor tried on MongoDB.
- On 0.3.0, the held history's commands were refused too, but writes resumed by themselves in that run. Why is not known.
- A comparison of two reads of `system.buckets` differed, presumably because each cursor numbers its buckets at random.
- The restore's first control could not tell, since it expected exactly one update event.

## Leads

- A write in a transaction now puts its open cursor on the disk from 1 MiB. With `query_disk_mib=16` and a cursor of 20 MB it got error 14031, though memory was free.
- A group that is down during `releaseChanges` seems to keep the hold until a stream next opens. This is from reading.
- bb932297, 1945e541, 043db7fa, 8efdbf08, 9066d00f, 9ff2fbbf and 05571a7f were only read.
- Not tried: the Go driver, Java's change streams, Kafka's and Debezium's connectors, and new comparisons of queries with MongoDB.
