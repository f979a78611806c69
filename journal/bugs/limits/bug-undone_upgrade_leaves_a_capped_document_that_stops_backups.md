# An undone upgrade left a capped document that stopped backups

*2027-01-09 · limits · fixed*

Found by the independent check of the fixes to writes, 2027-01-09. No release had it.

New nodes took a capped document of 16 MiB before `finalize`. Back on 0.3.0, it could not be backed up or updated.

**Cause.** [The fix that admits one](bug-capped_collection_refuses_a_document_of_16_mib.md) changed what may be stored, and had no gate.

**Fix.** It waits for `UNCOUNTED_POSITIONS`, and until then is refused as in 0.3.0.

**Test.** `the_largest_document_waits_for_the_end_of_an_upgrade` in `crates/shard/tests/shard/capped.rs`.
