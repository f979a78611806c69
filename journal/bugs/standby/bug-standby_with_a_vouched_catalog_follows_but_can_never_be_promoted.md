# A standby with a vouched catalog followed, but could never be promoted

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** It said `following`, and `promote` said that it held no copy.

**Cause.** The record of its source was stored only as the follower started. A checkpoint was also stored where the step before it was missing.

**Fix.** The follower stores the record whenever it starts from its records, a checkpoint needs its predecessor, and the state is `copying` while the record is missing. If the source is lost before a new copy, `--accept-data-loss --without-source` opens what is there, at an unknown time.

**Test.** `test_a_standby_whose_catalog_forgets_its_source_stays_read_only_and_can_be_promoted` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/standby_with_a_vouched_catalog_follows_but_can_never_be_promoted.py).
