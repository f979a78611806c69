# A restore that was run again as it advised erased the collections that were in place

*2027-01-09 · backups · fixed*

**Found by** an independent check of restores, 2027-01-09.

**How it showed.** A job dropped and rebuilt the last closed name. The restore failed, and offered `--drop`. With that it started afresh, and erased acknowledged writes in every other collection.

**Cause.** "No remaining name is closed" was taken to mean that the operator had given up. An application's drop looks the same.

**Fix.** A run notes the ids of what it has closed. It has been given up only if one of those very collections is open again, which takes `collMod`, or if none of the backup's collections is there. Otherwise the command stops, and says how to carry on.

**Cost.** An operator who gives up by dropping the closed names must drop the staging database too.

**Tests.** The script of this name, and `test_an_applications_drop_of_the_last_closed_name_erases_nothing`.
