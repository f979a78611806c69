# Reads that waited for prepared increments froze the new primary

*2027-01-05 · limits · fixed*

**How it showed.** A primary crashed with 3,000 prepared increments of one document, which 7,000 clients then asked to read. When the
decisions reached its successor, the group took no write at all for over 20 s.

**Cause.** Each decision woke every reader, which planned its search again, found another prepared increment, and went back to wait.
A run that ended so counted for no effort, so no break ever fell due: one batch of decisions ran 21 million reads in one turn.

Reviews of waiters had the same fault, as had been suspected. Each went through every holder of its lock, uncounted, and all that were
due ran in one turn.

**Fix.** Every run of a request counts, so woken reads join the backlog after half a turn, and are not woken again until they have run.
Going through a pool's shares counts too. Reviews are counted, and stop after a turn's worth. If more than 16 share a lock, only the
first eight writers in line look through its holders, and a pool keeps its prepared shares in order, so the others' reviews cost little.

**Tests.** `a_batch_of_decisions_reruns_only_a_turns_worth_of_the_reads_that_wait` (99,500 reruns before, at most 100 now) and
`a_crowd_of_waiting_writers_is_reviewed_a_turns_worth_at_a_time`, in `crates/shard/tests/shard/prepared.rs`. The `prepared-failover`
drill stages it at full size.

**What is left.** The script's longest gap is now under a second. With 10,000 increments of the one document in place of 3,000, on a busy
machine, it was 5.1 s. Letting readers sleep until the last increment that they need did not shorten that, and was not kept. The likely
cause is that each decision still goes through all of the pool's shares, and that new writes are shed while decisions are a second behind.

**Cost.** A primary with many waiters reaches its breaks sooner. Not measured.

**An independent check** read the fix, and ran 2,400 seeds of shared counters, which passed. It did not try 10,000 increments again.
