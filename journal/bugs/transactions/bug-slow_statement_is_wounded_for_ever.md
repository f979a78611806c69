# A transaction with one slow batch was wounded for ever

*2027-01-05 · transactions · fixed*

**How it showed.** A transaction held a hub's document in one group, and sent 1,000 updates to another. A plain update of the hub took
the lock from every attempt.

**Cause.** A router takes a request for stalled after 50 ms, or after 15 ms in which its group has said nothing, and then any waiter may
wound the transaction. It could not tell a group that was working on the request from one that was gone. Nor did a batch that had once
waited for a lock stop counting as stalled until it was answered.

**Fix.** A group tells the router every 5 ms that a batch is getting on, and that ends any stall. That cannot help a single statement that
holds the thread, so from a transaction's second rerun on, the router reports mere silence only after a second, or once pings have failed.
No turn lasts that long. A wait for a lock is reported at once, as before, so deadlocks are broken as soon.

**Tests.** `a_long_batch_keeps_its_transactions_locks_even_if_it_began_by_waiting` and
`a_transaction_whose_statement_holds_a_primary_for_one_long_turn_commits_in_the_end`, in `crates/router/tests/router/livelocks.rs`.

**Cost.** When a primary falls silent, a transaction that has already lost twice keeps its locks in other groups for up to a second.

**Independent check.** Read, and run with its script. Both tests fail on the code before it. Nothing was found.
