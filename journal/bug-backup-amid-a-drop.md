# A backup lacked a collection that was still in use

**How it showed.** In [the randomised test](randomised-orders.md). A backup was taken while a collection was being dropped, and lacked it. After the backup had ended, clients
still read that collection and wrote to it. So the backup showed a state that the cluster had never been in.

**Cause.** A snapshot's listing leaves out an entry that is `Dropping`, or that a rename is replacing. But its groups serve it until they are told.

**Fix.** A time at which the catalog shows such an entry is passed over, once that change has been finished (`settled_time`, in `router/src/read/snapshot.rs`). `dbStats` does the same.

**Test.** `a_backup_lacks_no_collection_that_was_still_in_use_after_its_time`, in `crates/router/tests/router/snapshots.rs`.

**Cost.** A backup's start waits for the drops that are under way, and `dbStats` and `collStats` read the catalog once more.

**Its bound.** Drops must not put a backup off for ever, so the seventeenth time is taken whatever it shows. Its drops are still finished first, so nobody sees such a collection after the backup has begun to copy.
