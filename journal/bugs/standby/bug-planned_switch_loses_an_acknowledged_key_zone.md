# A planned switch lost an acknowledged key zone

*2027-01-10 · standby · fixed*

**Found by.** The independent check of the reworked standby, 2027-01-10.

**How it showed.** A stopped source answered `ok` to `updateZoneKeyRange`, and the new cluster never had the range. A standby did so too, and its follower then undid it.

**Cause.** The command's row said that ranges are each cluster's own, though a standby had just begun to take them from its source.

**Fix.** The row says `Definitions`. A standby still acknowledges a range that it has already, since the manual of 0.5.0 has ranges set on both. The follower compares definitions before a round's last batch, so that such a range is there when the round's time shows. It costs the command a few reads of the catalog.

**Test.** `tests/test_read_only.py`, which sends every command to a standby and to a stopped source, and [the script](../../../tests/bugs/standby/planned_switch_loses_an_acknowledged_key_zone.py).
