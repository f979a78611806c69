# A migration never resumed after a restore in its source was given up

*2027-01-09 · backups · fixed*

**Found by** the third independent check of the operator's tools, 2027-01-09.

**How it showed.** The target's collection failed with 117, though no restore had run there, and so did every later run.

**Cause.** A restore closes a name by the option `restoring`. The migration carried it like any other, and had no default with which to take it away.

**Fix.** It is left out of the source's definitions, and so is the restore's staging database, whose copy would have made the target refuse backups. A target that 0.3.0 closed is opened if the state file shows that the option was carried; that has no test.

**Cost.** None. A run that reads a closed name still ends with 117, and can be repeated once it is open.

**Test.** `test_a_name_that_a_restore_closes_in_the_source_stays_open_in_the_target`.
