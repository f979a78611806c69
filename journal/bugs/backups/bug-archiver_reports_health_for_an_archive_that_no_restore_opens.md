# The archiver reported health after its store was emptied

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** It took a new base and printed `Following`, and every restore said that there was no `archive.json`.

**Cause.** The header was read only at the start, and a store with no segments counted as a new archive. Nothing would have noticed a lost base or chunk either.

**Fix.** It checks the header before each segment, and writes it again if it has gone. Before each claim, a *patrol* looks for the base and for up to 64 of the
other objects that the latest time needs, in turn. Anything missing is a `GAP`. Numbers are never used again, or a base that was under way
could be listed under a later segment's.

**Not chosen.** Exiting leaves a store with a few chunks and no header, which the restarted archiver refuses. Listing the store for every segment takes
dozens of requests in a row by the end of a day.

**Cost.** Up to 67 more requests and 250 ms for each segment. By arithmetic, a round takes about two hours when the base is a day old, so the loss of a single chunk can go unseen for that long.

**Test.** `test_an_archiver_makes_up_for_what_its_store_loses` in `tests/test_archive_health.py`, and [the script](../../../tests/bugs/backups/archiver_reports_health_for_an_archive_that_no_restore_opens.py).
