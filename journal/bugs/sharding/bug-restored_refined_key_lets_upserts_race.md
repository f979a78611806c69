# A restored refined key lets upserts race

*2027-01-10 · sharding · fixed*

**Found by** the design review of release 0.5.0, 2027-01-10.

**How it showed.** Racing upserts by the old key doubled 0 of 60 documents before a restore, and 54 after it.

**Cause.** They take turns only if the layout has earlier keys, and a backup had only the present one. So had an archive, an export and a standby's copy.

**Fix.** `Sharding` is the one description of how a collection is sharded. It takes `Layout` apart field by field, so a new field does not compile until it is carried or declined, and every tool reads and writes it whole. `shardCollection` takes `earlierKeyLengths` to give it back. A backup of 0.5.0 has none, and restores as it did. A new one keeps them in `earlier_keys.json`, which 0.5.0 passes over, so an operator can go back.

**What failed.** Replaying each refinement would have needed no new option. But zones come first, and their bounds do not fit the shorter key. At first the manifest had a field for them, and 0.5.0 called such a backup damaged, as it would one of a later format.

**Test.** `test_an_archive_restores_a_time_on_either_side_and_a_backup_builds_on_one_from_before`, and the script.
