# Transactions that shared a counter never committed

*2027-01-05 · transactions · fixed*

**How it showed.** Three clients each read an exchange rate and added 1 to a counter. While the rate was updated every 5 ms, or an idle
transaction had locked it by reading it, none of them committed again.

**Cause.** A transaction that shares a document must pin what it read, and is refused if that has changed or is locked. Its rerun shared
again, and the reruns met each other, which kept the counter shared.

**Fix.** After that refusal the router lets the session share nothing for 10 s, as it already did after a read of a range. The rerun queues
for the counter and needs no pins. Other refusals, such as those of a failover, do not count, or thousands of sessions would stop sharing at once.

**Test.** `a_transaction_whose_reads_could_not_be_pinned_does_not_share_when_it_is_run_again`, in `crates/router/tests/router/livelocks.rs`.

**Cost.** Such a session passes its counters one at a time, and loses one attempt in each 10 s on each router that it uses.

**Independent check.** Read, and run with its script. Its test fails on the code before it. Nothing was found.
