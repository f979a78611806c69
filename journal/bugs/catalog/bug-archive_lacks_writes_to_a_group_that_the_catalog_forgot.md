# An archive lacked the writes to a group that the catalog had forgotten

*2027-01-09 · catalog · fixed*

**Found by** the independent check of the fixes to restores and vouching, 2027-01-09.

**How it showed.** After a vouched catalog had forgotten an `addShard`, the archive left out that group's writes.

**Cause and fix.** Those of `streams_skip_a_group_that_the_catalog_forgot`, since an archiver reads a stream. Routers now list the group again.

**Test.** The script of this name, which `make test` runs.
