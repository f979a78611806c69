# A restore discarded a zone that was set while it made its parts

*2027-01-09 · backups · fixed*

**Found by** an independent check, 2027-01-09. [The later looks at zones](bug-restore_discards_zones_that_were_set_while_it_loaded.md) did not notice it.

**Cause.** The zones that a run recorded were read again after its parts had been made.

**Fix.** It records those that it made them by.

**Test.** [The script](../../../tests/bugs/backups/restore_discards_a_zone_that_was_set_while_it_made_its_parts.py), which `make test` runs.
