# One slow clock expired documents that had just been renewed

**How it showed.** A primary whose clock was two hours behind renewed a lease with `$currentDate`, and a TTL index of one hour deleted it at once.
A router with a slow clock did the same to upserts and to `$$NOW` in a `$merge`, which it evaluates itself.

**The cause.** One machine stamped the date, and others judged it. Letting the stamper judge would only put the deletion off until the next election.

**The fix.** A date is stamped by the machine's own clock, unless most of its witnesses say that this is slow (`protocol/src/witnesses.rs`). A primary's
witnesses are its backups, and a router's are the groups' primaries. It is then stamped with the latest time that they have shown, which is a heartbeat or two old, so expiry
waits a second longer. Where all clocks are right, every date is as it was.

**Tests.** `test_one_slow_clock_expires_nothing_that_it_has_renewed`, for a primary and for a router, and those in `witnesses.rs`.

**The cost.** Documents expire a second later. A primary adds a small message to each answer to a ping; speed was not measured. A primary that has heard from only one
backup since it started cannot tell which of them is wrong, and stamps by the faster clock. A slow machine's stamps are as old as its messages, so
if those take more than a second, a document can expire early by the difference.

**An independent check** ran the script and read the fix, and found nothing. It staged nothing else.
