# An import took a collection out of its zones

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

A user with `readWrite` replaced a zoned collection, which `root` was refused.

**Cause.** Not being allowed to read `config.tags` was taken to mean that there were no zones.

**Fix.** `listCollections` says `info.hasZones`, which the import asks for, at its start and again just before it replaces. MongoDB cannot tell such a
user, so there it refuses any sharded collection.

**Test.** `test_zones_are_kept_by_a_user_who_may_not_see_them` in `tests/test_import_replacing.py`.
