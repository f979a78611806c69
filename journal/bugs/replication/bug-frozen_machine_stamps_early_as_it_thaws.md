# A machine that had been frozen stamped early dates

*2027-01-05 · replication · fixed*

**How it showed.** By reading, and then in a test and on real processes. A virtual machine can be paused so that its wall clock *and* its stopwatch stand
still. Afterwards its `$currentDate` and `$$NOW` were early by that time, so a TTL index could delete what had just been renewed.

**Cause.** [A slow clock is corrected](../clocks/bug-slow_clock_expires_fresh_documents.md) by the middle one of its witnesses, whose last readings are carried forward by the stopwatch.
After a freeze all of those are early too. Of two witnesses the earlier counts, so while one member was down, its old reading vouched for the slow clock for ever.

**Fix, first part.** A freeze looks like a witness that leaps ahead. For ten seconds after such a leap, any witness that has been silent for a second is forgotten
(`Witnesses::hear` in `protocol/src/witnesses.rs`). So dates are right again within about a second of the first message, whoever is down.
Small gains add up to a leap, so the same goes for a machine whose two clocks both run slow.

**Second part.** Until that message nothing on the machine shows that time has passed, so a write that it handled first was still stamped early. Now no date is
given to store until another machine has answered something that was sent after the request came.
- A primary parks a write with `$currentDate`, before any of it runs, until a check of its lead has come back (`shard/src/dating.rs`). If that backup has leapt
  ahead, the write also waits until the other has answered an echo or been forgotten, for two seconds at most. So neither a message that lay in a socket during
  the freeze, nor one backup's jump, sets the date.
- A router sends `Request::Date` before it fixes a `$$NOW` that may be stored, or makes an upsert's document with `$currentDate` (`router/src/dating.rs`).
  A primary answers after the same wait, so it may share the frozen machine. Any group will do: after 20 ms all are asked. If the answer is that the router is slow,
  it takes the earlier of two.
- A witness that is ahead when it is first heard counts as a leap against those that then answer no echo.

Nothing is refused or sent again, so nothing can loop or apply twice. Having the primary refuse a write with an old date would save the round trip, but
misses a router and a primary that froze together, and `$$NOW` cannot be changed in a batch that has been applied in part.

**Tests.** `a_silent_witness_does_not_hide_that_both_of_this_machines_clocks_have_stood_still` and `nor_that_both_run_slow` fail without the first part.
`a_witness_whose_clock_jumps_ahead_dates_nothing_while_another_is_heard` guards the other side. `a_thawed_primary_gives_no_date_until_its_backups_have_told_it_the_time`,
`a_thawed_router_takes_its_dates_from_whichever_group_answers`, `so_it_does_for_an_upsert_whose_document_it_makes` and
`test_a_frozen_machine_stamps_nothing_early_as_it_thaws` fail without the second.

Under load, 32 clients renewed and counted, alone and in transactions, while a machine with a router and a member of each group was frozen ten times for three
seconds. In six of those another was killed, before or during the freeze. At a200c8f, 3,362 of 31,493 dates were over a second early. With the fix none of 32,761 was earlier
than its request or later than its reply, and no count was off.

**Cost.** `$currentDate` takes one more round trip, to a backup's memory, and a transaction holds its earlier locks meanwhile. A stored `$$NOW`, `$merge` and `$out` take
two. On one busy machine that was about 0.1 ms and up to 0.6 ms, on 2.3 ms. Other writes pay nothing. `Request::Date` and `Reply::Date` are new messages.

If one member is down and the other backup is *restarted* with a fast clock, or its stopwatch is fast too, the primary's dates follow that clock, since it cannot tell this from a freeze.
They would also if that backup were elected. Late dates delete nothing early.

**Late dates break no promise**, though one fast clock can store them, and so put off a document's expiry by as much as it is ahead. P8 forbids only early deletion, and expiry owes a deletion only once the *stored* date
is overdue. P24 is of right answers, and no promise bounds how far a stored date may be from the true time: by P39 it is what MongoDB stores, which is one machine's clock. An early date was a bug because it lost data.

That was staged, with one clock two hours ahead. A fast primary stored `$currentDate` two hours late, and a fast router did so with `$$NOW`. The dates of the other machine were right. It is dismissed, for two more reasons.
- **No fix is whole.** Take a primary that has heard from one backup, whose clock is two hours behind its own. Either the primary is fast or the backup is slow, and every message is the same in both cases.
  The group must go on serving, and in the second case the earlier date gets a live document deleted. So it must take the later, in both.
- **A fix for the rest would risk data.** With all three up, a machine could take the others' time when it is ahead of both. But today no stamp is below its machine's own clock, so a machine whose clock is right never
  stamps early, however many others are wrong. That would end: two slow backups would get its fresh documents deleted.

## Independent check

Of the first part:
- **Found and fixed.** With one member down, a backup whose clock was set 700 days ahead was taken for a freeze of the primary, whose dates followed it. At a200c8f they had been right. Members now
  send their stopwatch with their wall clock (`PeerMessage::uptime`, a change of format), and a leap of the wall clock alone is no sign of a freeze.
  `test_a_backup_whose_clock_is_set_ahead_dates_nothing_though_the_other_is_down` failed before; see also `a_witness_whose_wall_clock_alone_has_leapt_is_not_taken_for_a_freeze_here`.
- No early deletion was found, by reading. Forgetting a witness can only lower what is surely past, the speaker is never forgotten, and a stamp is never below the machine's own clock.

Of the second part, and of that mending. Nothing was found.
- A parked write has touched nothing, like one in the backlog, which others could always overtake. A `Release` leaves its attempt ended, so it cannot join; a cancellation or a closed link takes it
  out of the queue; a step-down drops it unanswered; a pause or a new route is met when it runs. `$currentDate` is never shared or deferred. A backup confirms from memory, so its disk does not matter.
- The simulator had never stored a date. `DATED_SEEDS` + any seed now does (`crates/sim/src/twin.rs`), and the other seeds are as they were. 2,700 such seeds passed, over 17 kinds of workload.
  They check every other promise, but not the dates themselves.
- 24 clients counted and dated four documents, alone and in transactions, while primaries were killed or paused ten times. All 5,942 increments were there once, and each date
  that was returned lay between its request and its reply.
