# A snapshot session could not store its report

*2027-01-09 · queries · fixed*

Found by the independent check of clients, 2027-01-09. `$out` and `$merge` failed with 72, where MongoDB 8.3 runs them.

**Cause.** One scope covered a command's reads and its writes, and a snapshot's allows no write.

**Fix.** The pipeline is fixed at the snapshot's time, and its results are written outside that scope.

**Test.** `test_a_snapshot_session_stores_what_its_snapshot_shows`.
