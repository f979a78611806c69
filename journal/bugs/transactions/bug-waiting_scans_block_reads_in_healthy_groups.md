# Scans that waited for one group blocked reads of the others

*2027-01-05 · transactions · fixed*

**How it showed.** While one group elected, 600 plain finds waited for it. A read of ten documents from a healthy group then waited too.

**Cause.** Each scan kept the other groups' pages, and their loans, until the slowest had answered. They filled the memory for results, and the
one command that may overdraw it was among them, so the queue never moved. Half a batch, or the outer side of a join, could do the same.

**Fix.** A read that has borrowed memory watches whether its groups have a primary (`router/src/read/scan/stranded.rs`). If one has none, it drops
the pages that it was gathering, leaves the queue, waits for that group alone, and then reads again. Whatever else its command holds stands aside:
it counts against a second limit of the same size, and another command may overdraw. A command that does not fit there fails with error 146, but
only if another is waiting for memory.

**Tests.** `scans_that_wait_for_a_group_keep_no_pages_and_all_succeed_after_its_election` and
`scans_that_are_stranded_with_half_a_batch_stand_aside_or_fail_clearly`.

**Cost.** Such pages are read twice. During an outage a router may hold a quarter more than `query_memory_mib`, and past that some queries that need
the missing group fail where they used to wait. A silent primary is noticed after about a second, and reads can wait for that long. Each read of over
16 KiB sets a timer.

**Independent check.** A scan could still keep its memory for a whole election at one remove: behind a prepared write that needs the electing group, or
waiting for a route from the catalog. Now, while any group has no primary and others wait for memory, a page that takes half a second strands its scan
too. The patience doubles each time, so a slow group is still read. `scans_that_one_group_holds_up_during_an_outage_of_another_keep_no_pages` fails
without that. By reading, only plain reads are dropped and repeated, never a transaction's locking one.
