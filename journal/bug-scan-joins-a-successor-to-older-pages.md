# A scan that waited for a lost group missed a document that had left it

**How it showed.** A read or a write of several groups had its answers from all but one. A document then went from that one to another by a change of shard key, and the group was lost, and its loss accepted.
The scan went on to the successor, and found the document nowhere, though it was never lost. [A random run](fourth-hunt.md) met it as an update that matched nothing.

**Cause.** The router checked the time that the successor had read at. But a page also says since when it has been the same, and an empty group says since ever. So the scan kept its old time, and the other groups' old pages.

**Fix.** A successor's page counts as unchanged only since the router heard of the successor (`ask_read` in `router/src/routing/ask.rs`). So the other groups are read again.

**Test.** `a_scan_that_waited_for_a_lost_group_misses_no_document_that_left_it_meanwhile` in `crates/router/tests/router/foundings.rs` found two documents of three before.

**Cost.** One more round for the scans that are in flight when a loss is accepted. A transaction from before then cannot move its snapshot past a read in that group.

## Independent check

None yet.
