# An election of the catalog just after a loss stalls healthy groups

*2027-01-09 · lost-groups · open*

**Found** by the independent check of the fixes to statuses, 2027-01-09. If the catalog elects within about a second of an accepted loss, retryable writes and transactions wait for it. So they did in 0.3.0.

**Cause.** They need a router's copy of the old numbers, which is read ahead only at its next tick.

**No fix has been tried.** Reading at once would narrow that gap, but not close it.
