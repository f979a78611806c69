# Batches that waited for one lock stopped a group's other writes

*2027-01-09 · limits · fixed*

**Found by** the independent check of the fixes to long turns, 2027-01-09.

**How it showed.** Once 256 MiB were parked, every request of over 1 KiB was refused, and so was the lock's holder.

**Cause.** [The new bound on parked bytes](bug-writes_that_wait_for_a_lock_fill_a_primary.md) let large requests take all the room.

**Fix.** Past 128 MiB, a request may take a sixteenth of what is left. Large ones stop first, and leave room for smaller ones. A flood of one size still delays others of that size or more.

**Test.** The script, which `make test` runs.
