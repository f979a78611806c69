# `updateMany` and `deleteMany` never ended beside a document that kept moving

*2027-01-08 · transactions · fixed*

**Cause.** Each statement names its document by shard key and tenure. It queued behind a holder that ended that tenure, and so matched nothing.
The document was found again, and the next statement queued behind the next such holder. Single writes had been given a right of way, but this loop had not.

**Fix.** The missed documents are pursued before the scan goes on, under the same `Losses`. One record serves the whole command, so the 5 s are borne
once and not for each thousand documents. With the right of way, each statement runs as a transaction of the command's age. A direct statement has
no age, and would have waited for its own command's right.

**Other options.** Dropping the tenure would let a newcomer with the same `_id` be updated twice. A limit on tries would turn the hang into a write left half done.

**Not the same cause.** `$merge` names a document by its keys and no tenure, so it queues once. A transaction's `updateMany` follows nothing: it gets a write conflict.

**Test.** `a_write_to_many_ends_…` in `crates/router/tests/router/batches.rs`, which was still waiting after 100 simulated seconds before the fix.
