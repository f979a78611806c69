# A lost keeper's successor hid other groups' documents while it joined

*2027-01-05 · sharding · fixed*

**How it showed.** An independent check lost a keeper of a global index in the middle of its collection's rename. Until the successor had finished joining, queries by that index
missed documents of groups that had lost nothing, with no error.

**Cause.** Such an index is taken out of service before the successor is listed, unless its collection is changing or is in a handover. Then that is done afterwards, and meanwhile the successor said that it had no entries.

**Fix.** A router takes no entries from a successor that is still joining, nor if it hears of a successor while it asks. The query goes to every group (`ask_keepers` in `router/src/global/narrow.rs`).

**Test.** `nor_does_one_that_is_still_joining`, in `crates/router/tests/router/global.rs`, fails without it.

**Cost.** Three loads of a counter for each lookup. Not measured.

## Independent check

By reading only. A router that first hears of the successor once it has joined must have its route confirmed, and so finds the index out of service. Nothing was found.
