# A closing router failed Node's retryable writes

*2027-01-09 · retries · fixed*

**Found by** an independent check of clients, 2027-01-09.

**How it showed.** A restart of an application's only router failed nearly all of its sixteen concurrent inserts and transactions, with no retry.

**Cause.** The drain's last stage held new commands until the process exited. Node's driver labels only the first network error as retryable: that one clears the pool, and the other connections are then stale.

**Fix.** A third stage, `Closed`, refuses the held commands with `ShutdownInProgress`. Each goes through its `Operation`, so a label is given only where it is true: a transaction's first statement claims its number before it is told to run again.
No `hello` is answered in that stage, or the one retry would come back. It adds 0.2 to 1 s to a drain.

With 32 loops, two still failed: they were waiting for a slow handshake when the first refusal cleared the pool, and Node's driver repeats no transaction or `updateMany` after that.
So a closing router delays no handshake, and holds commands only while others are under way. A request that is queued behind a full pool at that moment can still fail so.

**Rejected.** Refusing at once, without holding. The first refusal makes a driver forget the router, and so ends the cursors and transactions that those two seconds are for.

**Test.** `a_command_that_a_closing_router_held_is_told_to_go_elsewhere` (wire), and [the script](../../../tests/bugs/retries/closing_router_fails_nodes_retryable_writes.py).
