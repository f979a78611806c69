# A listing missed a collection that a transaction had made

*2027-01-05 · catalog · fixed*

**How it showed.** A randomised test compared concurrent commands with a sequential model. `listCollections` left out a name that had existed throughout, when a rename
or `$out` replaced its collection meanwhile. It could also show one of two collections that a transaction had made, without the other.

**Cause.** The catalog was read at one moment, and the group of each [provisional collection](bug-aborted_transaction_leaves_its_collection.md) was asked at a later one.

**Fix.** If all of those are still unused, so they were then, and the listing stands. Otherwise the used ones are confirmed, and the catalog is read again at a fixed time.
A collection that is provisional at that time is listed if it then had a document (`router/src/ddl/provisional.rs`). So no stream of new collections can keep a listing from ending.
One that is both first written and emptied again while the listing runs counts as made just after it.

**Tests.** `a_listing_shows_a_new_collection_that_is_replaced_meanwhile` and `a_listing_shows_all_of_the_collections_that_a_transaction_made_or_none`,
in `crates/router/tests/router/changes.rs`.

**Cost.** A listing that confirms a collection reads the catalog twice.

**Views too.** They were read from the catalog after the collections. So a name that became a view meanwhile was listed twice, and `listDatabases` missed a database
whose only view gave way to a collection. Both now come from one read: `a_name_that_becomes_a_view_is_not_listed_twice` and
`a_database_is_listed_while_a_collection_takes_over_from_its_only_view`.

## Independent check

Both fixes were read, and listings ran in [the randomised test](../../decisions/randomised-orders.md) beside transactions that make collections, views, renames and drops. No listing was wrong.
