# An independent check of late fixes to the watchdog, drains, indexes, restores and migration

*2027-01-09 · sharding · record*

It read 2b91962b..e3ea058d, except 46fc2d58, b030d39d, d67c4cd8 and 93f76e5b. It ran 87520f5e with 9ddac493, b4c408e4 and 6a37a04f, and compared that with 2b91962b and 0.3.0.
The machine's load was 40 to 85 on 32 cores.

## Finds

Each repeated, and says OK with its control and on 0.3.0. They were run directly, not through the drill.

| Script | What happens | Origin |
|---|---|---|
| `view_that_redacts_or_fills_misses_its_series` | A filter on the `metaField` misses its sensor behind `$redact`, `$fill` or a nested `$project`. | Left by 682d8e09 |
| `longer_drain_fails_a_polling_pymongo_in_a_rolling_restart` | An idle driver that streams lengthens the drain, so one that polls prefers the second router and gets 91. At random phases 13 of 45 clients failed, against 2 before. | New in d553f02b |
| `records_that_begin_alike_cannot_be_sorted_under_a_collation` | Sorting 4,000 records of 130 bytes fails with 146. Ties can also change places. | New in 9ddac493 |
| `short_outage_ends_a_polling_drivers_stream_among_four_routers` | A pause of six seconds ended 22 of 80 streams. Its cause was read, not traced. | Left by 6a37a04f |

One more has no script. For a backup with a repeated index, `backup` still says that `restore` "would refuse it". Since 2aafd564 it restores it without that index, and exits 1.

## What held

- 2,813 transfers under kills, pauses and starvation, beside writes of 12 MiB: none lost, no wrong total, no error, and a complete stream. A starved primary was replaced, and a group that was starved as a whole held no election.
- The starved primary's script, three times: replaced in 2.0 to 3.7 s.
- Three rolling restarts gave no error to Node, Java or PyMongo drivers that stream.
- Forty combinations of indexes, shard keys and conversions, then a backup and a restore with the same indexes.
- Restores of older backups with repeated indexes, over views, and through older routers. A collection that had lost its shard key's index still split and moved.
- Nine migrations to a small MongoDB, with text, wildcard, geographic, collated and long keys. A migration left a cut-off router in 3.2 s.
- Eight other kinds of view, also with `$merge` from a router that had not met them.
- The scripts of 01f9572b, 80b443fd and 27742faf, once each.

## Verdicts on tests, by reading

- **d553f02b.** As strict. The polling test only changes its accessor. `a_driver_that_streams_is_not_waited_for` asserted the bug, and its replacement checks both sides of the new bound. The handshake that left the closing test is now checked in three cases.
- **7dd7c187.** `last_repeat` keeps its cases, and runs each for both kinds of backup.
- **`known.py`** excuses less. The large transaction's script changed only its docstring.
- **Marks.** `kept` adds runs. Java's script gained `timing` as it was marked fixed, which is looser: it cannot fail `make test`, so only the unit test of 250 ms guards that fix. The other fixed `timing` scripts have unit tests too.
  `stream_shows_an_insert_before_its_collection_until_finalize` is its bug's only test and lacks `kept`. It runs only because it is listed under wrong answers.
- **Chance.** The new Rust tests use simulated time or counted bytes and work, and no chance failure was seen in them. The polling stream's test passes only because its cluster has two routers, where its scenario passed 72 times of 72.

## Leads

- a1f9218a was not run against a hung disk, nor acbcd3ad with a crash behind a large message.
- The watchdog was not tried beside backups on an idle machine.
- 0e818360 rehearses with the latest text keys, but an unfinalised cluster builds the first, so a restore there may fail after its rehearsal.
- b4c408e4, a61d0ef8 and e3ea058d were only read.
