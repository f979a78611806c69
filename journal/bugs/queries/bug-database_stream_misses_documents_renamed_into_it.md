# A database's stream missed the documents that were renamed into it

*2027-01-09 · queries · fixed*

Found by the independent check of streams, 2027-01-09.

**How it showed.** `staging.pallets` was renamed to `freight.pallets`. A stream of `freight` gave one `rename` and went on, so a replay had no pallets.

**Cause.** A rename moves no data, and the inserts had been recorded under a name that the stream did not watch.

**Fix.** A rename whose source a stream cannot see invalidates it (`Event::invalidates`). That covers `system.` names too, and a cluster's stream when the source is in `admin`. `migrate` opens its stream again, and copies the name as after any rename.

**Rejected.** MongoDB shows an insert for each document, because it copies them. Recording those here would keep the collection suspended for as long as a copy takes.
Reading them for each stream at the rename's time works only for the five minutes that versions are kept.

**Test.** `test_a_rename_from_out_of_sight_invalidates_a_stream` in `tests/test_change_streams.py`.
