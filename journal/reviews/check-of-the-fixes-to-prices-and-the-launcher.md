# An independent check of the day's last fixes

*2027-01-09 · operations · record*

An independent check read 21 commits, and tried them on real processes of the build at ca25c8c2. Its labels are model-labelled.
A regression is what the build at 90bf1eda passes. Each script has its story and cause, and a control that passes.

| Script | Kind | Regression |
|---|---|---|
| `streams_reader_takes_away_another_users_status` | Security | 792b33d8 |
| `streams_reader_has_another_users_session_refused_after_a_restore` | Security | 792b33d8 |
| `geo_near_point_shows_the_place_that_a_views_union_hides` | Security | Yes; ca25c8c2 misses it |
| `dozen_collated_finds_stop_a_groups_writes` | Stops a server | 270ed465; 0.3.0 fails it too |
| `import_with_a_shard_key_stores_a_files_repeated_ids` | Wrong answer | 51c12201 |
| `writes_waiting_for_one_lock_shut_out_large_documents` | Hang | 58584ab2 |
| `restart_that_turns_on_tls_leaves_the_launcher_deaf` | Hang | Only the way back, by d2ce74ab |
| `restart_refuses_a_cut_off_router_that_serves_nobody` | Other | c6269d09 |
| `distinct_that_fits_a_reply_is_refused` | Other | ef9cbaa1 |
| `mistyped_secrets_dir_stays_saved_and_strands_a_member` | Other | No |
| `reload_accepts_a_certificate_that_cannot_answer` | Hang | No |

The commits are named from reading the code, not by bisection.

**What held.**
- 1,034 shapes that 0.3.0 indexed, many on the equator or a meridian, validated, and could be deleted and stored again. Indexed queries of the small ones agreed with scans.
- The largest document that 0.3.0 takes, in each of ten families of shapes and collated text, could be updated, deleted and stored again. The shapes could be moved.
- 20,000 comparisons of decimals with doubles agreed with exact arithmetic.
- A transaction's cursors gave their errors, and ended no result early. Thirty provisional collections with large validators stopped no router.
- An overtaken tailable cursor failed, even if opened while the catalog was paused. Twelve other views with `$geoNear` showed no place.
- Another user's session ID let nobody learn a status, end a transaction, or read a cursor.
- 7,495 transactions, through 34 kills and pauses of primaries, kept their snapshots, fates and balances. Each of 5,901 commits had one event, with its own session ID.

**6fdbbbc4** rightly replaces its assertion: the old one demanded the bug. It is a little weaker, since an import that did nothing would pass.
Emptying the collection first would mend that; a like case passed by hand. `test_import_formats.py` still has a duplicate `_id`.

**Seen, with no script.** `updateLookup` of an event from before the sharding now gives `null` if the shard key has changed since; the manual allows `null`.
`explain` shows a view's `$unionWith` pipeline to a user who may read only its `viewOn`, as it did before. One run of eight costly finds had an election,
and one lone costly update got 462; neither was repeated.

With 5,000 collections, e4837ef4's search made a stream take 2.4 s over 20 shardings, where it took 7 ms (one run). A filtered stream with lookups (09f923c5) gave all of its 200 events.

**Not tried.** Partitions, and new cases for c34fbafb, 53b8b7a3 and af07b384, whose own scripts pass.
