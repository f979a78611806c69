# Checking drivers, streams and routers that pose as a replica set

*2027-01-09 · lost-groups · record*

An independent check of e52a04ea, on real processes. The kinds are model-labelled. Every bug was found by reading or by a probe, and then staged. The runs under faults found none in Waybill.

## Found

Each script showed its bug at least twice, and its control said OK. The thirteen have ten causes.

| Kind | Script | What happens |
|---|---|---|
| Wrong answer | `token_from_lost_history_skips_writes_after_vouching` | Cluster time is ahead of the wall clock. The catalog and the only group return on old disks, and are vouched for. A token from the lost history gets no 286, and its stream skips new writes |
| Lost data | `archive_cannot_be_restored_after_vouching_with_no_gap` | The same cause. The archiver says `Following`, with no `GAP`, and a restore of its latest time is refused |
| Security | `import_through_a_replica_set_router_unshards_a_collection` | The tools take such a router for an unsharded server. `import --drop` loses the shard key and the zones, and exits 0 |
| Security | `migration_through_a_replica_set_router_drops_keys_and_zones` | The same cause. The check and the cut-over exit 0 |
| Other | `restore_through_a_replica_set_router_never_finishes` | The same cause. Every run ends `UNFINISHED` |
| Hang | `replica_set_for_one_router_spreads_to_the_others` | `cluster restart NAME --set` saves it for all. After the next restart, an ordinary application has no server |
| Wrong answer | `stream_resumed_inside_a_split_event_repeats_it` | The event comes again, whole. MongoDB gives 280. This was a listed lead |
| Other | `required_image_of_an_excluded_event_ends_a_stream` | Error 47, at every resumption, for an event that `$match` leaves out. MongoDB goes on |
| Other | `always_on_recording_stops_after_vouching` | There is no usable history until a stream is next opened |
| Other | `removing_two_groups_discards_history_that_is_held` | Removed groups share one `retentionMiB`. This rests on the manual's "for each group" |
| Other | `removal_blames_cursors_for_a_catalog_short_of_room` | The note gives a false reason |
| Other | `revoking_a_wider_role_kills_a_stream_that_is_still_allowed` | The code means to, but the manual says otherwise |
| Other | `stream_of_system_events_is_called_a_mistake` | 40415 in place of 238 |

## A flaw in Node's driver

When its router was killed, or its only router was restarted in good order, driver 7.8's `withTransaction` sometimes threw a network error with no label. That happened at least 62 times.
Of the 44 that were followed up, 14 had committed. By its code, the driver labels nothing on a connection whose pool has already been cleared. This was not tried against MongoDB.
Python, Go and Java had no such failure of a transfer. docs/transactions.md says to go by the label, and should say that an unlabelled network error may follow a commit.

## What held

Six runs had three groups and logins. Python, mongoose, Go and Java each made transfers and followed a stream. Python also made random writes, with changes of shard key and a capped collection, while ranges and collections moved.
The checker compared seven streams' tokens. It checked each pre-image against a replay, the sum at each transaction's end, the final data, and that each acknowledged transfer was there once. All passed.

| Seed | Drivers used | Faults | Seconds | Events | Transfers |
|---|---|---|---|---|---|
| 1 | `replica_set` | Kills and pauses of primaries and routers, kills of whole groups, step-downs | 80 | 141,864 | 30,106 |
| 2 | `replica_set` | The same | 100 | 77,600 | 16,794 |
| 3 | Two routers | Kills, pauses, wrong clocks, a removal | 130 | 138,333 | 30,196 |
| 4 | Two routers | Orderly restarts | 60 | 58,620 | 13,017 |
| 5 | `replica_set` | Orderly restarts, a removal | 70 | 49,913 | 10,467 |
| 6 | `replica_set` | Kills, pauses, wrong clocks, eight removals | 200 | 123,228 | 26,806 |

- Three replays of a cluster's stream matched the data, with transactions racing renames under kills and pauses. Two also had drops, `$out`, sharding, moves and wrong clocks.
- Through 22 cuts of the network, a Python client with `replica_set` got no error. Its 47,976 acknowledged inserts were each once in the data, and once in its stream.
- Two tailable cursors gave all 35,084 documents in order, through moves, kills, pauses and wrong clocks.
- Streams went on, opened and resumed while a group's or the catalog's small file system was full. Held history that filled a disk was whole, and writes resumed within a second of its release.
- A lost group gave 286, also once it had been removed while the stream's router was paused. So did vouching for one group, or for the catalog, while the rest was up.
- With logins, no stream showed a forbidden document. Revoking a right ended a stream, even one that was still opening.
- `peak_hour.py` and `follow_pallets.py` gave no error or wrong answer under kills.

## Runs that failed or showed nothing

- The first form of the restore's script expected a silent loss of the shard key. The restore's comparison caught it.
- The split event's script passed once in its first form, probably since a lookup is shared for 0.1 s. It now waits.
- The archive's script passed three times with no other stream opened after the vouching: the archiver then printed `GAP`. It then twice could not tell, since it expected wrong data and met a refusal.
- With only the catalog vouched for, and its group starting three seconds after the routers, an earlier token got no 286. That ran once, and no event had been lost.
- `peak_hour.py` fell up to 85 s behind its rate of 600 writes a second, under kills every few seconds, on a machine at a load of about 160 on 32 cores. It had no control.

## Not tried

Spring, Parse, Celery and Socket.IO themselves through failovers. Kafka's and Debezium's connectors. `migrate` across the vouching above. `updateLookup` on a name that a restore has closed.
