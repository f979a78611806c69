# A standby that was copied before the upgrade lets upserts race

*2027-01-10 · standby · fixed*

**Found by** the independent check of shard keys' fixes, 2027-01-10.

**How it showed.** A standby of a refined collection was first copied by 0.5.0. After both upgrades and a planned switch, racing upserts doubled 58 of 60 days.

**Cause.** The earlier keys reached a standby only in a copy, and the follower never compared them.

**Fix.** [The follower compares definitions](../../decisions/a-standby-compares-states.md), and the earlier keys among them. Such a standby is copied again, once.

**Test.** The script, which needs 0.5.0.
