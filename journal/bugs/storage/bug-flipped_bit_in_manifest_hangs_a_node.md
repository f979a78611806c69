# One flipped bit in the MANIFEST hung a node

*2027-01-05 · storage · fixed*

**How it showed.** A node spun for ever while it started, and logged nothing.

**The cause.** RocksDB's reader looks at a record's type before its checksum. It takes a type of 5 for a recycled
write-ahead log's, skips nothing, and reads the same record again.

**The fix.** `crates/rocks/src/manifest.rs` walks the MANIFEST's record headers before RocksDB is given a store, or a peer's copy of one. A
recycled type is damage, so the member resyncs, or asks another donor. Nothing else is judged there, so a torn last record is tolerated as before.

**Test.** `a_manifest_that_rocksdb_would_read_for_ever_is_damage_and_a_torn_one_is_not`.

**The cost.** The MANIFEST is read once more at each start. That was not measured.

**An independent check** ran the script and read the fix, and found nothing. It staged nothing else.
