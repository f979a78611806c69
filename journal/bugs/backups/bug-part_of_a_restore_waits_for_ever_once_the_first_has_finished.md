# A part of a restore waited for ever

*2027-01-09 · backups · fixed*

**Found by** an independent check, 2027-01-09. `--part 2/2`, run again after the restore had ended, waited for the first machine.

**Cause.** A cluster looked the same after a restore as before it.

**Fix.** The catalog keeps the name of the last shared restore that was finished (`lastSharedRestore`). A part that finds its own there, and no staging database, says so and exits 0.
The first machine withdraws the name as it starts, and the others give it 5 s, so one backup can still be restored twice. A plain time limit would not do, since the first may spend hours checking its share.

**Test.** `test_a_part_ends_once_the_restore_has_and_joins_the_next`, in `tests/test_resumed_restores.py`.
