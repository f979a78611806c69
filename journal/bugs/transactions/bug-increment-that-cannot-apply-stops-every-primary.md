# An increment that could not apply would stop every primary

*2027-01-09 · transactions · fixed*

**Found by** reading, in an independent check, 2027-01-09. It has not been seen on real processes.

**Cause.** A shared increment is run when its transaction is decided, and `redeem` asserted that it applies. If it did not, the primary would crash, and each successor would take the same prepare record for a damaged store.

**Can it happen?** We found no way. Any write that passes a pending increment must leave its counters integers and the document under 1 MiB (`Pool::tolerates`), and a deletion waits. So it takes a second bug.

**Fix.** Such an increment is passed over, and logged as an error with its collection and attempt. The rest of its transaction commits, and a successor takes the record up like any other.
The write that removed the counter stands, which is also what would be left had it waited its turn.

**Cost.** That second bug would show in the log, and not as an outage. Fields that the same statement would have set are not set.

**Test.** `a_committed_increment_that_cannot_apply_stops_no_primary` forges the record. It replaces a test which expected the store to be called damaged.
