# Restarts and handovers that clients do not notice

*2027-01-04 · replication · current*

**The problem.** A handover lost the primary's open transactions, and a router simply exited. `with_transaction` hides
the first, but not every application uses it, and nothing hides a lost cursor or an `updateMany` that is cut off. So the
test (`tests/traffic.py`) uses all three with no retries of its own, and fails on any error.

**A primary drains.** Moving open transactions to the successor would mean replicating locks and edits, for an event that
is rare. Instead it answers first statements with `Overloaded`, which routers already retry and resend, and hands over
when none is open. A slow transaction would hold all new ones up, so a drain has 250 ms, and doubles if it fails. 72
node restarts in a row under that test gave no error.

**A router steers.** MongoDB's quiesce mode fails `hello`. By the drivers' specification that makes the server unknown
and clears its pool, which hurts the very transactions that are pinned to it, so we did not try it. Drivers also prefer
routers within 15 ms of the fastest, and that choice leaves pinned work alone. So a leaving router takes 500 ms over each
timed `hello`.

The first version failed its test, with "connection closed" after the full 13 s of steering. A driver times `hello` on one
connection, but acts on the timing only when its *other*, streaming `hello` returns, and each happens every 10 s. A
leaving router now also answers the stream every 200 ms. Twelve router restarts then gave no error.

Under the Go driver at 300 writes a second, a restart of all 11 processes caused no failure and no rerun of a transaction.

The price is that stopping a busy router takes ten seconds or more.

**Spreading primaries.** Groups never talk to each other, so routers do it (`router/src/spread.rs`).

- *A fixed favourite for each group* needs no view of the cluster, but is uneven whenever a machine is down, and moves
  primaries in a cluster that was already even.
- *Single handovers that help* get stuck: with 2, 1 and 0 primaries, the first machine may share no group with the third.
  So routers search for a chain. Each lowers the sum of squares, which is why it cannot flap.
- *No router is in charge.* A lease in the catalog would stop the spreading whenever the catalog is electing. Routers
  that agree send the same requests, and a request names its term, so repeats do nothing.

With 12 groups at 2,000 writes a second, a zone came back to 6, 6 and 0 primaries. They were 4, 4 and 4 after 10 s, by four
handovers, and there was no other election in the next 14 s. No operation failed. The machine was too busy for latencies
to mean anything.
