# A full router left documents locked

*2027-01-05 · transactions · fixed*

**How it showed.** A router was out of connections for 15 s, and a hot document stayed locked for 60 s. This was the plateau in
[failures at the peak](../../measurements/failures-at-the-peak.md).

**Cause.** A driver needs a connection for each statement, and for its abort. Refused both, it gave the transaction up, which then kept
its locks for its whole lifetime.

**Fix.** The router does not rely on the client coming back. Once it has refused a connection, each transaction that is idle then, and
sends nothing for 5 s more, is aborted (`router/src/transaction/shut_out.rs`). If only one address was refused, for having too many
strangers, only that address's transactions are, so a stranger cannot end anyone else's.

Keeping seats for aborts was rejected: a handshake does not say what it is for, so the same crowd would take them. So was labelling the
refusal `TransientTransactionError`: the connection may be for the repeat of a commit, and the transaction would then run twice.

**Test.** `test_a_full_router_frees_the_locks_of_a_client_that_cannot_come_back` in `tests/test_limits.py`.

**Cost.** While a router is full, a transaction that pauses for over 5 s has to run again, even if its client has a connection.

## Independent check

The script passes, and the test fails at 8d0580a. By reading, only an open transaction is aborted, never one whose commit has begun, and a client
that hangs up during a statement aborts its own. Behind a proxy all clients have one address, so there a stranger who is refused does start the 5 s for
everyone's idle transactions. That costs a rerun, and only while that address is refused anyway.
