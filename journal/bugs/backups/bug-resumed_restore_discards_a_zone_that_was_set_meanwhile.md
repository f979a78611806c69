# A resumed restore discarded a zone that was set meanwhile

*2027-01-09 · backups · fixed*

**Found by** an independent check of restores, 2027-01-09.

**How it showed.** A restore was killed among its renames, and a name that was still closed was given a zone. The next run exited 0, with no zone, and documents outside it.

**Cause.** A restore last looks at zones just after it has closed the names, but a closed name still took `updateZoneKeyRange`.

**Fix.** It refuses that with error 117, as it does a write. So zones must wait until the restore has ended.

**Test.** The script of this name, which `make test` runs.
