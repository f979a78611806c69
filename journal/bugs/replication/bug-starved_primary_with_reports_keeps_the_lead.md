# A starved primary that is running reports keeps the lead for up to 16 s

*2027-01-09 · replication · fixed*

**Found by** the independent check of the fixes to long turns, 2027-01-09. It is a regression of a fix since 0.3.0.

**How it showed.** A primary starved by a neighbour while two computing scans run keeps the lead for 10 to 16 s, at about 1 write a second (38 before), each up to 5.5 s.

**Cause.** The pulse speaks for a thread with 10 ms of processor in 0.3 s, and its five seconds begin again at each turn; handover needs eight late echoes (replica/src/echo.rs), one a turn.

**Fix.** The watchdog does not speak for threads that have waited for a processor over twenty times as long as they have run, in the present turn. So the backups elect, as they did in 0.3.0.
For milder starvation, a late echo counts once for each heartbeat that its round missed, up to three. Six long turns are then enough for a handover, and two are not.
The script's primary was replaced after 2.4 s in both runs, against 10.7 s, at a load of 60.

**Rejected.** A least share of a processor for all the threads together: many starved workers add up to one.

**Cost.** With under a twentieth of a processor, a large transaction can depose its primary again.

**Test.** `a_thread_is_spoken_for_only_while_it_gets_on`, `a_starved_primary_with_long_turns_hands_over_after_a_few_but_not_after_two`, and [the script](../../../tests/bugs/starved_primary_with_reports_keeps_the_lead.py).
