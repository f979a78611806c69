# A resync copied the same rot for ever

*2027-01-05 · storage · fixed*

**How it showed.** One backup had a flipped byte in a blob file. The other resynced from it, found the damage, and asked it again, without end. The donor never learnt of it.

**The cause.** A chunk's checksum was taken as it was read, so it covered the network and not the disk. And a member forgot its donor once the copy was installed.

**The fix.** RocksDB now records a checksum of each whole file as it writes it. A donor sums the chunks that it serves, and reports its store as damaged rather than serve the end of a file that
differs (`crates/rocks/src/checksums.rs`). So the right disk is blamed and mended, and the member keeps its old store and turns to the other. For damage that this
cannot see, such as bytes that were wrong when written, a member whose copy turns out damaged takes the next from the other member (`replica/src/resync.rs`).

Scrubbing the donor first would have doubled the time of every resync.

**Test.** `a_file_that_has_rotted_is_never_served_whole_to_a_peer_in_any_order` and `a_copy_that_turns_out_damaged_is_replaced_from_the_other_member`.

**The cost.** A CRC32C of all that flushes and compactions write, and a second one of each chunk served; neither was measured. Rot in a part of a file that is already garbage now counts as damage, when that file is copied.

## Independent check

The script passes. It was read for chunks that are repeated or out of order, two peers at once, and files with no recorded sum; none makes a sound file seem damaged. Nothing was found.
