# A failed cut-over left a collection's expiry running

*2027-01-09 · backups · fixed*

Found by the independent check of the fixes to imports and migrations, 2027-01-09.

The source then turned its lifetime off. The next cut-over exited 0, and the target deleted all 100 readings.

**Cause.** The next run was counted on to stop expiry. It made TTL indexes again, but knew no way to remove a collection's own lifetime.

**Fix.** It sends `expireAfterSeconds: "off"` whenever the target lists a lifetime, even one that the saved state has recorded as right.

**Test.** `test_a_time_series_stops_expiring_after_a_failed_cut_over` in `tests/test_migrate.py`.
