# Renames starved listings and `removeShard`

*2027-01-05 · sharding · fixed*

**How it showed.** While some dozens of clients kept renaming collections, `listDatabases` and `removeShard` never returned.

**Cause.** A listing was thrown away whenever any entry in it was part of the way through a rename or a drop, and there was never
a moment with none.

**Fix.** A listing reads the catalog at most twice, and takes each such change one step further. It then describes the moment of
its last read: a rename that had been decided has been told to the groups and shows its new name, and one that had not shows the
old.

**Test.** `a_listing_ends_while_renames_never_do_and_shows_each_collection_once`, in `crates/router/tests/router/changes.rs`.

**Cost.** None. A collection that was renamed without a pause could not itself be drained, until [a later fix](bug-renames_starve_a_drain.md).

**An independent check** read the listing, and staged nothing new.
