# An independent check of the tools, rebuilt indexes and long pasts

*2027-01-10 · backups · record*

The check read the changes since 0.4.0 in these areas, and tried each on real processes, on a busy machine. Each trial ran once, unless it found something.

## What broke

| Bug | State |
|---|---|
| [An import doubles a key that its target guards](../bugs/backups/bug-import_doubles_a_key_that_its_target_guards.md) | Fixed, but for two narrow cases |
| [An import takes `ET` for UTC](../bugs/backups/bug-import_takes_a_short_zone_name_for_utc.md) | Fixed |
| [A lost group's restore doubles a key that is taken as it inserts](../bugs/backups/bug-lost_group_restore_doubles_a_key_that_is_taken_as_it_inserts.md) | Fixed since |

Of 47 date layouts, three that 0.4.0 read rightly are now refused, with exit 1: `2006-01-02+15:04:05`, one with a word in capitals (`WEEK OF …`), and Oracle's `YYYYMMDDDY`.
Both releases refuse a fraction after a comma (`08:05:06,123`), and leave `1 200,50` and `+1,5` as text with no warning. With `--decimal-mark comma`, the address `192.168.100.200` becomes a number. None of these has a script. The three layouts, `1 200,50` and the address have since been fixed.

## What held

| Trial | Result |
|---|---|
| An archive of 12,678 transactions and writes, through a rolling upgrade, `finalize`, four bases, restarts of the archiver, and kills of two primaries and a router. It was restored to ten times | No sampled status disagreed with the data. Every unknown one was within 10 s of the time. The trial's `remove-group` had a wrong option, so the next trial did that |
| A group is removed while the archiver is away. Then a group and the catalog are vouched for on old images | Each vouching gave a gap and a new base. Restored statuses were right, but for the writes that the vouching gave up, which no promise covers |
| Text, partial and capped indexes of 0.3.0 are rebuilt beside moves, renames, backups, an archive, slow cursors, transactions and a killed primary | Every answer was wholly the old index's or the new one's. Four restores were right. No cursor happened to fail at the swap, so that path is not shown |
| 60 keys with pasts of up to 3,000 versions and 6 s of history, through 12 kills, 6 wiped members and 4 moves | 789 reads and 2,130 snapshots matched a model, and no deleted document came back. Another 2,934 snapshots were refused as too old |
| 3,600 queries of capped collections' indexes, against MongoDB 8 | 12 differed. The 11 that were read are MongoDB's own answers from index keys, such as null for a missing field. A first run also differed by `returnKey`, which is refused |
| `prepareUnique`, then `unique`, on a capped collection | As MongoDB |
| 1,920 racing collated upserts in four layouts, in and out of transactions | One document for each `_id`, and no lost increment |
| 120 lists of mixed records, sorted under collations | As MongoDB |
| 18 views of a series, with 10 filters each | 15 answers differ: Waybill finds a series by its fields in another order, where MongoDB finds nothing. The manual says so |
| 13 commands that name a capped collection's position | None lost or showed it. Two are commands that Waybill lacks |
| `migrate` from and to MongoDB, with swapped unique keys, respelled `_id`s, odd fields and a killed primary | The same bytes on both sides |

These were only read: pruning during a listing, and the clearing's races with a crash. These were not checked: scratch files, repeated uploads, a rebuild beside a vouching or `migrate`, and a MongoDB too old for `$out` into a time series.

## The tests that were changed

They are as strict as before, with three remarks.

- `import_drop_of_a_time_series_stops_half_way_without_the_right_to_collmod` now accepts a refusal that leaves the live data whole. That follows a withdrawn ability, which the changelog states.
- The repair's test of missing deletions no longer asserts the message `from another backup`. It still asserts the refusal, and that nothing comes back.
- The model in `crates/storage/tests/fold.rs` no longer stores a deletion again, though the store still does. The store's own test of reused keys covers that.
