# A retry ran again though its router had reported it

*2027-01-09 · lost-groups · fixed*

**Found** by the independent check of the fixes to statuses, 2027-01-09. An unclaimed write's router was paused through a loss, and then reported. A retry still ran.

**Cause.** A late report stays a page of `unseated` numbers until the next loss. Only statuses read those.

**Fix.** `only_old` includes such pages from an earlier epoch, so routers' copies and backups have them. A report has a session's highest number under the epoch of its first, so a
write that went unclaimed just after the loss may count as old too.

**Test.** `tests/bugs/retry_runs_again_though_its_router_has_reported_it.py`.

**A regression of the fix.** A router that had not yet heard of an accepted loss noted a new write in the old epoch, reported it, and then refused it with `OutcomeUnknown`.
The script `replayed_transaction_makes_a_later_commit_aborted` met that every time. A router that sees a group formed again now looks at the catalog, for 0.2 s at most, before it notes an unclaimed write.
