# A restore discarded zones that were set while it loaded

*2027-01-09 · backups · fixed*

**Found by** an independent check of the operator's tools, 2027-01-09. Its copy replaced the collection, with no zone and half of its documents elsewhere.

**Cause.** Zones were read only before the loading.

**Fix.** They are compared again before the names are closed, and before the first is opened. If they differ the run fails, and the next loads afresh. A zone that is set on a closed name after that is still missed.

**Test.** [The script](../../../tests/bugs/backups/restore_discards_zones_that_were_set_while_it_loaded.py), which `make test` runs.
