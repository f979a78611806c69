# Members that were equally starved passed the lead around

*2027-01-05 · replication · fixed*

**How it showed.** With three drills side by side on ten cores, primaries handed over unprompted, and aborted the transactions that were being staged. It was staged small on a200c8f: two groups and
the catalog, on one core with busy loops beside them, under the main job for 80 s. No member was better off than another, so no handover could help.

## The backups were judged over another stretch of time

With 14 loops that ran for two seconds in every ten, there were seven handovers for `late_answers`.

**The cause.** A primary's score remembers lateness for ten seconds. The backups time each other only once it asks, so they miss the start of a spell, and forget it sooner. After any spell of a second or two there
came a moment at which they were prompt and it still counted as slow. If all were late now and then, the same came about by chance: 25 times an hour, on simulated time. And a busy backup excused its own late echoes, and so called itself prompt.

**The fix.** Only the lateness that a primary shows *while* both backups say that they are prompt counts against it (`blame` in `replica/src/echo.rs`). A backup that is excusing itself does not say so.

**Tests.** `a_spell_of_lateness_that_all_share_moves_no_primary`, `members_that_are_all_as_often_late_move_no_primary` and `backups_that_excuse_their_own_lateness_do_not_put_it_on_the_primary`.

**The cost.** On simulated time, a primary that is stopped for 120 ms in every 125 goes after 3.1 s, in place of 3.0. One that is late only a third of the time goes after 13 s, in place of 10.

## Lateness that follows the lead fed one handover with the next

With four loops that never stopped there were ten handovers: eight for `slow_disk`, in each group every 22 s or so, on one disk that all shared. Moves were run again 367 times.

**The cause.** The kernel's own counts showed it. Whoever led ran for 1% of the time and was queued for 95%, 25 to 40 ms at a time; its backups waited 6 to 8 ms. So it heard late of each sync, and blamed its disk. Only a thread that had
*run* for a third of the time was excused. Its successor fared the same, and went as soon as the first had stopped counting as slow. The minute for which a successor keeps the lead applies only to late answers.

**The fix.** A primary is also excused if it has *wanted* a processor for a third of the time, and neither backup's waits are under a sixteenth of its own (`replica/src/processor.rs`). One that is alone on a crowded machine still goes, and
so does one that is being stopped.

**Test.** `a_starved_primary_stays_only_if_its_backups_machines_are_as_crowded`. Both stagings were then repeated once, with both fixes: no handover and no election in either. The machine was busier the second time, so their throughputs cannot be compared.
A primary that alone shared a core with 14 loops still went, after 3.2 s; on a200c8f it took 4.2.

**The cost.** A backup's health has a new field, which changes the format. While all three machines are overloaded, a slow disk or link counts only [beyond what the waits explain](#independent-check). A kernel without `/proc/thread-self/schedstat` behaves as before.

## In the chaos drill

Seed 1 ran for 50 s with `starve_primary`, `slow_link_to_primary` and `slow_disk_of_primary`. With the fixes as first written it passed, but a busy primary that was then stopped went after 7.0 to 7.7 s, where on a200c8f it took 3.2 to 3.8.
Crowding had been remembered for three seconds, whatever the thread did meanwhile. It now excuses only while the thread still wants a processor
(`having_been_busy_or_crowded_does_not_excuse_a_primary_that_is_then_stopped`). The same primaries then took 4.2 to 5.3 s, at a load of 88 in place of about 40, and both stagings again showed no handover.

**That last run failed `others-serve`, and was not repeated.** While the links of the catalog's primary and of g0's were both delayed by 150 ms, a read of a view in g1 timed out after 2 s, through every router. Both primaries had gone within 2.8 s, and g1
answered all else. A read of a view asks the catalog several times in a row, or the view's sponsor if the catalog is silent, and [once more than it did](../catalog/bug-view-read-by-an-earlier-definition.md). That is the likely cause; it was not confirmed.

## Independent check

**The second fix had broken a promise.** Crowding excused any lateness. A primary that waited 2 ms at a time for a processor, beside backups that waited 0.5 ms, kept the lead for good with syncs of 300 ms, or 100 ms on its links,
if one timer a second ran 10 ms late. That is an ordinary shared machine. Crowding now excuses only sixteen of the primary's average waits (`crowding_excuses_no_more_lateness_than_it_explains`).
An echo is timed for one heartbeat at most, so a slow link still hides behind average waits of over 6 ms, where a sound one is as late.

The staging was repeated with six loops on the core, for 70 s: ten handovers on a200c8f, and none with this bound. Nothing counts as late that did not on a200c8f.
A stalled log, a stuck store and a full disk were never excused. The first fix was read, and no fault found.

**On a machine that is itself overloaded,** a primary that alone shared a core with 8, 14 and 30 loops went after 7.6, 6.7 and 3.7 s, at loads of 77 to 121 on 32 cores. On a200c8f it took 4.1 to 4.4. Each was tried once.
Its backups are then short of a processor too, which can delay the verdict by either rule. `tests/test_grey_failures.py` passed under that load.

A further check read that bound, and found no fault. It only decides when to hand over, so no write rests on it.
