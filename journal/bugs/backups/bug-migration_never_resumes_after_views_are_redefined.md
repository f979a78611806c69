# A migration never resumed after views were redefined

*2027-01-09 · backups · fixed*

**Found by** the independent check of migrations, 2027-01-09.

**How it showed.** Every run ended with error 167.

**Cause.** Each view was dropped and made in turn, so the first new one met another's old definition.

**Fix.** All changed views are dropped before any is made.

**Test.** The script, which `make test` runs.
