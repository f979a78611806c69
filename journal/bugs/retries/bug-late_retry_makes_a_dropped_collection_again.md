# A late copy of an insert made its collection again

*2027-01-05 · retries · fixed*

**How it showed.** An independent check renamed collections while copies of their inserts were held up. The old name came back,
empty. A repeated rename with `dropTarget`, which should have failed, then replaced the target with that empty collection.

**Cause.** The router made a missing collection before any group had looked for the statement's receipt.

**Fix.** A write that may have run already first asks the groups of the name's last collection for its receipts
(`recall_or_create` in `router/src/write/missing.rs`). It makes the collection only for a statement that has none, is not refused
by any of them, and is not too old for the entry. The new entry is stored over the very one that named those groups, so a copy that
stalls after asking must ask again if another has run meanwhile. The same goes for a write that only its router repeats.

**Tests.** In `router/receipts.rs`: `a_late_copy_of_a_batch_does_not_make_its_collection_again`,
`a_copy_that_is_refused_does_not_make_its_collection_again` and `a_copy_that_found_no_receipt_makes_no_collection_once_another_copy_has_run`.

**Cost.** A new request, `ListReceipts`. The first retryable insert under a name that was lately dropped or renamed takes one more
round trip, to groups that it needed already. A name that never had a collection costs nothing more. Not measured.

**An independent check** repeated a `bulkWrite` over three names through another router, ordered and not, after some or all were dropped, renamed or
sharded anew (24 cases). It also raced two copies of a batch of 600, of which a part had been applied before a rename. Every answer held, and nothing
was applied twice or made again. It staged no failover here.
