# A starved primary that is running reports keeps the lead for up to 16 s

*2027-01-09 · replication · open*

**Found by** the independent check of the fixes to long turns, 2027-01-09. It is a regression of a fix since 0.3.0.

**How it showed.** A primary starved by a neighbour while two computing scans run keeps the lead for 10 to 16 s, at about 1 write a second (38 before), each up to 5.5 s.

**Cause.** The pulse speaks for a thread with 10 ms of processor in 0.3 s, and its five seconds begin again at each turn; handover needs eight late echoes (replica/src/echo.rs), one a turn.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/starved_primary_with_reports_keeps_the_lead.py), as an expected failure.
