# The verdicts on leads in backups, restores, imports and migrations

*2027-01-09 · operations · current*

Earlier checks left these with no script. "Read" means that the verdict rests on the code and its tests, and was not staged again. The verdicts are model-labelled.

| Lead | Verdict |
|---|---|
| The archive falls over 15 s behind on a busy machine | Not reproduced. At a load of 60 on 32 cores, with 3,300 inserts a second for a minute, segments came at most 5.04 s apart. No fault was added. The promise holds "as long as the archiver keeps up". |
| An overtaken restore is killed, and leaves names closed | Fixed earlier: its rival opens them. Read. |
| The same with a paused router | **Fixed.** A restore's fence covers every database. |
| Vouching for disks from before `finalize` | **Fixed:** `vouching_undoes_a_finalised_upgrade`. |
| A restored status is unknown at the backup's edge | True, documented, and never false. An exact answer needs a time for each commit, where a ledger has a bit. Left. |
| A backup from between a loss and its repair calls half `committed` | **Fixed:** `backup_between_a_loss_and_its_repair_calls_half_committed`. |
| `restore` or `import` across a loss succeeds with a part | Fixed earlier: a loss voids permits. Both have tests. |
| A `find` that takes locks sees half across a loss | Fixed earlier, with `write_at_a_snapshot_from_before_a_loss_sees_half`. Read. |
| A router that has not heard of an added group gives a false status | No: `prove_abort` lists the groups before and after its fence. Read. |
| `endSessions` through another router frees no lock | Fixed earlier; `tests/test_aborted_work.py`. |
| A backup stores placeholders as empty collections | Fixed earlier: it refuses a closed name. Read. |
| A lasting error stalls the archive with no `GAP` | Fixed earlier: it makes one after 15 s. Read. |
| A passing error just after `GAP` makes the archiver forget it | **Fixed.** The patrol had passed the lost chunk: `a_lost_chunk_is_missed_at_every_look`. |
| A damaged base refuses a restore that an earlier base could give | **Fixed:** `test_an_earlier_base_stands_in_for_a_damaged_one`. |
| A restore that is resumed without its `--part` starts afresh | Only while it is loading, when nothing is in place. It costs time alone. Read. |
| `migrate`: a collection dropped from the target; a unique index that only the target has; a forgotten `--exclude` | Fixed earlier; `tests/test_migrate.py`. |
| Twins cannot be migrated to a sharded MongoDB | One of its shards cannot hold two. The cut-over names one, and fails. Read. |
| Import and migration bring back a hashed key's dropped index | True. The index changes no answer. A fix was undone: `copy_in_sharded_mongodb_loses_the_index_of_a_hashed_id`. |
| A migration brings back a time series' dropped index | Fixed earlier, by `create_without_indexes`. Read. |
| A write to the target after its digest is not seen | True; the manual forbids using the target then. The changelog claimed more, and is corrected. |
| An import refuses old duplicates under a shard key's `prepareUnique` | **Fixed** for Waybill, if the user may restore: `test_old_duplicates_of_a_shard_key_pass_its_prepare_unique`. |
| `import --drop` replaces collections though a new view is refused | **Fixed:** `test_nothing_is_replaced_if_a_new_view_is_refused`. |
| It refuses nested views whose live ones have another collation (167) | True, staged. Nothing is replaced; drop the views first. Left. |
| It fails with 166 in MongoDB, renaming a name aside | By reading, a time series that a view is to replace. MongoDB renames none, and the steps are undone. Left. |
| A time series' refused index fails `import --drop` among its swaps | Fixed earlier: the swap makes only the indexes that the stand-in took. Read. |
| The recount before a rename is an estimate in a sharded MongoDB | Not staged. Orphans would make the counts differ, and nothing would be replaced. Left. |
| Bad UTF-16 becomes U+FFFD; an old directory keeps dropped collections' files | Fixed earlier. |
| An export over a former time series leaves both files; `.NAME.dropped` is too long | **Both fixed:** `test_nor_the_buckets_of_a_former_time_series_or_files_with_long_names`. |
| A `/` or `?` in a password shows in an error | Fixed earlier: `no_part_of_an_unescaped_password_is_used_or_shown`. |
| A `readWrite` user can take a permit, and create `system.views` | True, staged. It is an ordinary collection in that user's own database, defines no view, and is backed up and restored. Imports need that. Dismissed. |
| A resync on a slow link drowns in its resends | It is in replication, and was not looked at here. |
| Random histories of restores raised needless unknowns | Not reduced. One cause was `restore_of_a_copy_makes_a_whole_commit_unknown_for_good`, now fixed. |
