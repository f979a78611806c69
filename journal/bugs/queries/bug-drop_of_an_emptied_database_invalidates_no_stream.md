# Dropping an emptied database ended no stream

*2027-01-09 · queries · fixed*

Found by the independent check of streams, 2027-01-09.

**How it showed.** A database's last collection was dropped, and then the database. Its stream gave no `dropDatabase` and stayed open.

**Cause.** A database was nothing but its collections, so `drop_database` found nothing to do.

**Fix.** A drop of a collection or a view, or a rename to another database, first leaves a *remnant* of the database among the catalog's counters. `dropDatabase` goes ahead if it finds one, and deletes it.
Always making the event would have been simpler, but would end the streams of a database that never existed, which MongoDB does not. Dropped collections' entries could not serve, since they go after an hour.

**Cost.** One more write to the catalog for each drop, and one small document for each database until it is dropped. A database that 0.3.0 emptied has no remnant.

**Test.** `test_a_database_that_was_emptied_is_dropped_once` in `tests/test_change_streams.py`.
