# The follower opened a standby with a vouched catalog for writes

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** Both clusters took writes, and nobody had promoted.

**Cause.** The catalog had forgotten the follower's records. The follower took the cluster for a new one, found a collection, and "put back" a mode that it had never had.

**Fix.** It puts back only a mode that it has itself just changed. If the source holds changes for this standby, it copies again; and since the source's damage at the last copy is forgotten too, any at all then needs `--accept-source-loss`.

**Test.** `test_a_standby_whose_catalog_forgets_its_source_stays_read_only_and_can_be_promoted` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/follower_opens_a_standby_with_a_vouched_catalog_for_writes.py).
