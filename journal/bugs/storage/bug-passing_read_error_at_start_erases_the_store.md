# A read error at the start erased the store

*2027-01-05 · storage · fixed*

**How it showed.** Each member of a group failed one read of a table file while it started. All three deleted their stores,
and the logs no longer reached back.

**The cause.** `RocksStore::open` wiped any store that did not open. Reading every other removal found three more of the kind:

- A store without its 16-byte `CURRENT` file was deleted, and so was one where looking for that file failed.
- A resync deleted the old store before it knew that the copy would open, and wiped the copy too if it did not.
- A history that had been given up was set aside without its store, if that was damaged, and the store was then replaced.

**The fix.** Opening is tried three times. A store that still does not open is kept and reports its damage, as one found
damaged while running does, so a restart after the error has passed finds everything. It goes only when a peer's copy has been
synced and has opened, or when the member's own log is whole from its first entry. A damaged store is set aside as hard links.

**Tests.** `a_store_too_damaged_to_open_is_kept_until_the_damage_passes_or_a_copy_replaces_it` and
`a_bad_copy_is_damage_and_replaces_nothing`, in `crates/rocks/tests/store.rs`. They replace two that demanded the wipe.

**The cost.** A member whose store does not open needs room for a second copy, and starts 0.55 s later. A resync opens its copy
twice. Neither was measured.

**An independent check** ran the script, and kept a file of all three members' stores away for five seconds. All three waited and said why.
They did not notice that the file had come back, but after a restart every document was there.
