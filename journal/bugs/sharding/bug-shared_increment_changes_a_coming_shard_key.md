# A shared increment could change a shard key that was being given

*2027-01-05 · sharding · fixed*

**How it showed.** By reading, and then in tests. While a collection that had documents was being sharded, an update of a busy document
with `$inc` and `$set` could put an array into the coming key. Any other write is refused that. One that had been prepared before the key
was announced could also change the key after the document had been listed and the collection sharded.

**Cause.** `try_share` kept increments off the fields of indexes and of the shard key, but not of a key that was only announced, and it did
not call `check_stored`. The listing by the new key checked prepared edits, but not prepared increments.

**Fix.** An increment that touches a coming key is not shared, and so runs as any other statement. One that is shared must give a result
that may be stored. The listing waits for the prepared increments that touch the key.

**Tests.** `an_increment_is_not_shared_if_it_changes_a_coming_shard_key` and
`listing_by_a_new_shard_key_waits_for_prepared_increments_that_change_it`, in `crates/shard/tests/shard/prepared.rs`.

**Dismissed.** Shared increments cannot together pass the limit on size: a document of over 1 MiB is not shared, and the pending ones
assign at most 64 fields of 4 KiB. Nor can one pass the limit on depth, which applying an update checks. Each has a test beside those, which
passed before the fix too.

**Cost.** One more pass over the document for each shared increment.

**Independent check.** Read only, with the search that rules out a shared document. Both ask `Roles::may_change`, which goes by a path's first field, and an increment can name no deeper one. Nothing was found.
