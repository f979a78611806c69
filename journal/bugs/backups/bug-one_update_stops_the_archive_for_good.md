# One update stopped the archive for good

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** After one `$set` of a third of a 12 MiB document, the archiver only repeated that an event was too large, even when restarted.

**Cause.** A description's budget left out `disambiguatedPaths`, so it could pass 16 MiB, and no fragment divides a field. The archiver took
every error but 286 for a passing one.

**Fix.** Such an update is recorded as a `replace`. A backup's stream leaves those paths out, so that one which is already in the history passes.
Its fragments may also be larger than a driver's: reading the code showed that a 16 MiB document with an `_id` of over 4 KiB stopped the archive too,
since its token spells the `_id` out. Any other refusal of the changes that lasts 15 s is now a `GAP`, with a new base.

**Not chosen.** Counting those paths against the small allowance for growth would have turned many ordinary updates into `replace`.
A gap at the first refusal would cost a base for a router's moment of overload.

**Cost.** None was measured.

**Test.** `test_an_update_whose_description_would_be_too_large_is_streamed_and_archived` and the two after it in `tests/test_archive_health.py`, and [the script](../../../tests/bugs/backups/one_update_stops_the_archive_for_good.py).
