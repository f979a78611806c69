# A starved primary that is running reports keeps the lead for up to 16 s

*2027-01-09 · replication · fixed*

**Found by** the independent check of the fixes to long turns, 2027-01-09. It is a regression of a fix since 0.3.0.

**How it showed.** A primary starved by a neighbour while two computing scans run keeps the lead for 10 to 16 s, at about 1 write a second (38 before), each up to 5.5 s.

**Cause.** The pulse speaks for a thread with 10 ms of processor in 0.3 s, and its five seconds begin again at each turn; handover needs eight late echoes (replica/src/echo.rs), one a turn.

**Eased.** A late echo now counts once for each heartbeat that its round missed, up to three. Six long turns are then enough for a handover, and two are not.
The script's primary was replaced after 5.6, 8.2 and 8.6 s, at a load of 80. That is still not the three seconds that are promised.

**Tried and undone.** In e685683a the watchdog did not speak for threads that had waited for a processor over twenty times as long as they had run. The primary was then replaced in 2.4 s.
But where every member was crowded, large transactions seemed to depose more primaries (`large_transaction_deposes_its_primary_on_two_crowded_cores`), which is worse.
That was [a wrong guess](../limits/bug-large_transaction_deposes_its_primary_on_two_crowded_cores.md), but the rule did not ask whether a backup would fare better.

**Fix.** The watchdog does not speak for a primary whose threads have waited over thirty times as long as they have run, if every backup that answers waits under 1 ms for a processor.
That is the share that it always asked of one thread; several starved ones no longer add up to it. Backups already report their waits: 0.1 to 0.4 ms as a rule here, and 3 to 180 ms where all were crowded.
The primary was replaced after 2.1 to 4.1 s in five runs, against 5.6 to 12.9 s in three before, at a load of 70.

**Cost.** If a backup is crowded too, the primary is replaced only by its late echoes, as above.

**Tests.** `starved_threads_are_not_spoken_for_beside_uncrowded_backups_however_many_they_are`, `backups_are_uncrowded_only_if_all_that_answer_are`,
`a_starved_primary_with_long_turns_hands_over_after_a_few_but_not_after_two`, and [the script](../../../tests/bugs/replication/starved_primary_with_reports_keeps_the_lead.py).
