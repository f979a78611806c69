# A machine that had been frozen stamped early dates

**How it showed.** By reading, and then in a test and on real processes. A virtual machine can be paused so that its wall clock *and* its stopwatch stand
still. Afterwards its `$currentDate` and `$$NOW` were early by that time, so a TTL index could delete what had just been renewed.

**Cause.** [A slow clock is corrected](bug-slow_clock_expires_fresh_documents.md) by the middle one of its witnesses, whose last readings are carried forward by the stopwatch.
After a freeze all of those are early too. Of two witnesses the earlier counts, so while one member was down, its old reading vouched for the slow clock for ever.

**Fix, in part.** A freeze looks like a witness that leaps ahead. For ten seconds after such a leap, any witness that has been silent for a second is forgotten
(`Witnesses::hear` in `protocol/src/witnesses.rs`). So dates are right again within about a second of the first message, whoever is down.
Small gains add up to a leap, so the same goes for a machine whose two clocks both run slow.

**What remains.** Until that message nothing on the machine shows that time has passed, and a write that it handles first is stamped early. The script
shows that. To stop it, each write that stores a date would have to ask other machines the time first, and be stamped only after their answers. That has not been built.
A router would need a round trip before every `$$NOW` that it stores. A primary would need one only when a write's `floor` is ahead of its own date. Each
would then have to wait for, or forget, every witness that had not been heard afresh, and messages from before the freeze may still be in its sockets.
A witness that is first heard after the freeze shows no leap, so it is not believed against one that has been silent since before.

**Tests.** `a_silent_witness_does_not_hide_that_both_of_this_machines_clocks_have_stood_still` and `nor_that_both_run_slow` fail without the fix.
`a_witness_whose_clock_jumps_ahead_dates_nothing_while_another_is_heard` guards the other side.

**Cost.** If one member is down and the other backup's clock jumps ahead, the primary's dates follow that clock, since it cannot tell this from a freeze. Late dates
delete nothing early. It already did so if it had never heard the absent member.
