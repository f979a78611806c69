# A vouched catalog forgets a group's key zones

*2027-01-10 · lost-groups · fixed*

**Found by** a reading of the manual's warnings, 2027-01-10.

**How it showed.** After a vouching for the catalog, a group was back in a zone that it had left, and could be given that zone's ranges. One that had joined was in none.

**Cause.** Only the catalog knew the names. A group kept just their count.

**Fix.** Each group keeps a copy, with a revision that the catalog raises at each change. Reconciling either side leaves both with the later one, and no range of a zone moves before that.
To stop moves when the counts differ would need no new row, but leaving a zone changes no count. `finalize` gives groups their first copies, so a vouching before that still forgets.

**Cost.** `removeShardFromZone` now needs its group.

**Tests.** The last three in `crates/router/tests/router/key_zones.rs`.
