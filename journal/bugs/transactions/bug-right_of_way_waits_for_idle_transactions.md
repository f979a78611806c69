# The right of way made a whole collection wait for idle transactions

*2027-01-05 · transactions · fixed*

**How it showed.** Twelve open transactions held the first jobs of a queue, and one committed every 4 s. A sorted `findAndModify` lost each in turn,
and an update of a job that nobody wanted waited for 32 s. [The fix that gave such a write the right of way](bug-overtaken_write_gets_a_conflict.md) had caused it.

**Cause.** The write kept the right while it waited for a lock, and asked for twice as long each time.

**Fix.** Its router gives the right back once a group says that the write is queued for a lock, which it looks at ten times a second (`Losses::await_try`).

**Test.** `nor_while_it_waits_for_a_transaction`, in `crates/router/tests/router/livelocks.rs`, which fails without the fix.

**Cost.** A new transaction can lock the next document meanwhile. So an unbroken run of them, each lasting over a tenth of a second, starves the write, as it did before there was a right of way.
That was [mended in its turn](bug-sorted_write_starves_behind_long_transactions.md).

**Independent check.** A slow sorted write still won 8 of 8 times, in 5 to 10 s, against quick updaters and against transactions of 5 to 150 ms. Their slowest operation took 0.4 s. No failover was staged.

## And for a prepared transaction

A later hunt staged what had only been read. If the write's *search* met a transaction that was prepared with some other group, which was electing, the collection's writers waited for as long as the right lasted.
A group now tells the router when a read of such a collection is behind a decision that is overdue, which takes a second, and the right is given back. Any sooner, and slow disks could starve the write.
`nor_while_its_search_waits_for_a_transaction_that_is_prepared_with_an_electing_group` fails without that.

**Independent check.** By reading. Any read of the collection from that router can make it give the right back, but only while a decision is overdue. A write that is queued behind a prepared transaction
now [waits as long](bug-sorted_write_starves_behind_long_transactions.md#independent-check).
