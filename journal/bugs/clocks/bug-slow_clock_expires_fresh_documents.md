# One slow clock expired documents that had just been renewed

*2027-01-05 · clocks · fixed*

**How it showed.** A primary whose clock was two hours behind renewed a lease with `$currentDate`, and a TTL index of one hour deleted it at once.
A router with a slow clock did the same to upserts and to `$$NOW` in a `$merge`, which it evaluates itself.

**The cause.** One machine stamped the date, and others judged it. Letting the stamper judge would only put the deletion off until the next election.

**The fix.** A date is stamped by the machine's own clock, unless most of its witnesses say that this is slow (`protocol/src/witnesses.rs`). A primary's
witnesses are its backups, and a router's are the groups' primaries. It is then stamped with their time, carried forward by the stopwatch. A clock that is slow by under a quarter of a second is
left alone, so expiry waits a second longer. Where all clocks are right, every date is as it was.

**Tests.** `test_one_slow_clock_expires_nothing_that_it_has_renewed`, for a primary and for a router, and those in `witnesses.rs`.

**The cost.** Documents expire a second later. A primary adds a small message to each answer to a ping; speed was not measured. A primary that has heard from only one
backup since it started cannot tell which of them is wrong, and stamps by the faster clock.
If every clock is put back at once, dates follow them only after ten to twenty seconds.

**What was left at first.** A slow machine's stamps were as old as its latest messages, so a pause or a held-up link made them expire early.
`a_slow_clocks_stamps_keep_up_while_every_message_is_held_up` failed on that. A link on which *every* message takes most of a second, for ten seconds on end, still
cannot be told from witnesses whose clocks were put back. And see [a router that has heard from nobody](bug-slow-router-stamps-before-it-has-heard.md).

**An independent check** ran the script and read the fix, and found nothing. It staged nothing else.

**A second** found that carrying the time forward worked only if the last prompt message had also been the quickest. Nearly every one is a little slower, so the ten seconds were always running, and whichever message
ended them was believed, however late. The *best* of those ten seconds is now believed. `so_they_do_whenever_that_begins_though_few_messages_are_as_quick_as_the_quickest` failed before.

It also found that a router kept the word of removed groups for ever. If they were most of its witnesses, and their clocks had been fast, it went on giving fast dates though every clock that was left was right. It now
forgets them (`the_clocks_of_groups_that_have_been_removed_date_nothing`). Clocks that have always been right give no wrong date: a reading is timed after it has been read, so it can only seem early.
