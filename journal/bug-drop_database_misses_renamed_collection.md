# `dropDatabase` missed a collection that was renamed meanwhile

**How it showed.** A collection was renamed within its database during `dropDatabase`. Both commands answered ok, and the
collection kept its documents.

**Cause.** The command listed the names once, and dropped each name.

**Fix.** It drops the collections that it listed by their ids, and lists the database again for any that it missed, until none of
them is left there. So a paused `dropDatabase` also leaves alone a collection that has been made since under one of the names.

**Test.** `a_dropped_database_keeps_no_collection_that_was_renamed_within_it`, in `crates/router/tests/router/changes.rs`.

**Cost.** None. It is still one drop after another: if its router dies the rest stay, and a collection that is created meanwhile
stays too.
