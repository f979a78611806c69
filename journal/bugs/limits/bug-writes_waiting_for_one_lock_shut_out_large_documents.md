# Writes that waited for one lock shut out large documents

*2027-01-09 · limits · fixed*

**Found by** the independent check of the second fixes, 2027-01-09.

**How it showed.** With 128 MiB parked, an insert of 10 MB into another database got error 462.

**Cause.** [The rule of a sixteenth](bug-batches_waiting_for_one_lock_stop_a_groups_other_writes.md) was applied to every arriving request, though most never wait.

**Fix.** An arriving request may take half of what is left.

**Test.** The script, which `make test` runs.
