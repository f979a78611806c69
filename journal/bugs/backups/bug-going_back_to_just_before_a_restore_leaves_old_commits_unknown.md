# Going back to just before a restore left old commits unknown

*2027-01-09 · backups · fixed*

**Found by** an independent check of backups, 2027-01-09. Release 0.3.0 has it too.

**How it showed.** An archive was restored to the moment before a mistaken `restore --drop`. Every document was back, but the commits that the mistake had erased were `OutcomeUnknown`.

**Cause.** The outcomes come from the first listing after the restored time, which already had the mistake's marks.

**Fix.** A mark that only that listing has is left out if its harm is later than the restored time.

**Left.** A mark that a router of 0.3.0 made has no time, and one that came with a backup has another history's. Both are kept, since unknown is better than false.

**Test.** The script of this name, which `make test` runs.
