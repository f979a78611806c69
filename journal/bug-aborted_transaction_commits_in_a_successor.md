# A transaction that was reported aborted committed in a lost group's successor

**How it showed.** To an independent check of where transactions meet `addShard`. A transaction that had only read was reported aborted. A group was then lost and
formed again, and while its `addShard` with `acceptDataLoss` was still running, the transaction wrote there and committed.

**Cause.** A group is given the fences after it is listed. A new one owns nothing until then, but a successor serves its predecessor's ranges at once.

**Fix.** While a router has a successor listed as joining, it reads the ID's fence in the catalog before it seals a client's transaction there (`check_fences` in
`transaction/status.rs`). It learns of the successor and of its joining from one entry, so it cannot reach the one without knowing the other.

**Test.** `a_transaction_that_was_reported_aborted_does_not_commit_in_a_successor_that_is_joining`, in `crates/router/tests/router/foundings.rs`, fails without it.

**Cost.** Until a router has heard that the successor has joined, each commit there takes two reads of the catalog, and aborts if that is out of reach.

**Not covered.** A retryable write whose number was asked about is not checked in this way. The successor has lost such writes' receipts in any case.
