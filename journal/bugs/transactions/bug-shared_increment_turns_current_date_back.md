# A shared increment turned `$currentDate` back

*2027-01-05 · transactions · fixed*

**How it showed.** A transaction shared a counter with `{$inc, $currentDate}`. A plain update passed it two seconds later. When the
transaction committed, the document's date went back by two seconds.

**Cause.** The date was that of the statement's arrival, but increments are applied in the order of their commits.

**Fix.** An update with `$currentDate` is never shared. It takes the document's lock, so dates follow the order of writes. The commit time
would not have done: it can be ahead of the wall clock that the next plain write reads.

**Test.** `an_increment_that_reads_the_clock_never_turns_a_date_back`, in `crates/router/tests/router/advances.rs`. It fails without the fix.

**Cost.** Such increments of a busy document now queue. Not measured. Format: a prepared increment no longer holds a time.

**An independent check** staged the same with a deferred update. Its router dated it, so with the primary's clock 50 ms ahead the date went
back. Now no update with `$currentDate` is deferred, nor any pipeline, which may use `$$NOW`. Each costs its round trip again; that was not
measured. The test is `nor_does_an_update_that_its_router_could_have_answered`, whose `$currentDate` case was seen to fail first.
A new primary whose clock is behind the last one's can still give an earlier date, as in MongoDB.
