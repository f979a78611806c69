# Racing removals left a zone with no group

*2027-01-09 · sharding · fixed*

**Found by** the independent check of reshaping, 2027-01-09.

**How it showed.** Two `removeShardFromZone` commands took a zone's last two groups, and both succeeded.

**Cause.** Each looked at the other group, and then changed its own with no condition.

**Fix.** They use the claims by which `removeShard` already keeps one group active.

**Test.** The script, which `make test` runs. It races, so only its failing depends on timing.
