# A restore erases a closed name that was made again

*2027-01-09 · backups · open*

**Found by** an independent check, 2027-01-09. A job drops a closed name and writes there, and the running restore renames over it, without `--drop`.

**Cause.** The rename does not require its target to be closed still.

**No fix has been tried.**

**Test.** [The script](../../../tests/bugs/restore_without_drop_erases_a_closed_name_that_was_made_again.py).
