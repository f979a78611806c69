# `restore --drop` erased half of a transaction, and called it committed

*2027-01-09 · backups · fixed*

**Found by** an independent check of restores, 2027-01-09. It came with marking commits before the first rename.

**How it showed.** A closed name was dropped and made again, and a transaction wrote there. The restore replaced that collection, and exited 0.

**Cause.** Commits are marked once, when the names are closed. Only a restore without `--drop` checked that a name had stayed so. With `--drop`, a lone collection's free name was not closed at all.

**Fix.** With `--drop` every name is closed, and a rename replaces only what is still closed. Closing and marking again would let the run finish, but would make unknown every commit to the collections that are already open.

**Cost.** Such a restore exits 1, until the operator has dropped or renamed that collection.

**Test.** The script of this name, which `make test` runs.
