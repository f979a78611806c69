# Held history that filled the catalog's disks could not be released

*2027-01-09 · storage · fixed*

**Found by** an independent check, 2027-01-09.

**How it showed.** On disks that the catalog shared with a group, `releaseChanges`, a later `holdChanges` and a lower `retentionMiB` all got error 14031, so writes never resumed.

**Cause.** Those settings were stored as any write is, without the reserve.

**Fix.** They may use it, unless they add a consumer, which alone makes the document grow.

**Test.** `a_full_catalog_lets_history_go_but_takes_no_new_consumer` (router), and [the script](../../../tests/bugs/storage/held_history_that_fills_the_catalogs_disk_cannot_be_released.py).
