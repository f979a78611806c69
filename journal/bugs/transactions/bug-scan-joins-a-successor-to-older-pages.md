# A scan that waited for a lost group missed a document that had left it

*2027-01-05 · transactions · fixed*

**How it showed.** A read or a write of several groups had its answers from all but one. A document then went from that one to another by a change of shard key, and the group was lost, and its loss accepted.
The scan went on to the successor, and found the document nowhere, though it was never lost. [A random run](../../reviews/fourth-hunt.md) met it as an update that matched nothing.

**Cause.** The router checked the time that the successor had read at. But a page also says since when it has been the same, and an empty group says since ever. So the scan kept its old time, and the other groups' old pages.

**Fix.** A successor's page counts as unchanged only since the router heard of the successor (`ask_read` in `router/src/routing/ask.rs`). So the other groups are read again.

**Test.** `a_scan_that_waited_for_a_lost_group_misses_no_document_that_left_it_meanwhile` in `crates/router/tests/router/foundings.rs` found two documents of three before.

**Cost.** One more round for the scans that are in flight when a loss is accepted. A transaction from before then cannot move its snapshot past a read in that group.

## Independent check

It held. Its test fails without it. The scripts about losses in `tests/bugs` give the same verdicts as before on real processes.

**Read:** it does nothing until a router has heard of a successor. A read at a given time keeps that time. A fresh scan is read again once at most for it, and later scans and transactions begin above the time that it gives.

**A router whose clock is behind** that of the change of shard key was thought to be a limit. It was staged later, and **did not show a bug**: with either group a minute ahead, 32 reads and writes each found every document.
Every reply carries its group's clock, and whoever accepts a loss has heard from every group that is left. So the listing that tells a router of the successor also brings its clock past the change.
`nor_does_one_whose_routers_clock_is_behind_the_change_of_shard_key`, in the same file, keeps two of those stories.
