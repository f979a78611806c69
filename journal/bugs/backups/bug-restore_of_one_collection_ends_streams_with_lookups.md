# A restore of one collection ended streams with lookups

*2027-01-09 · backups · fixed*

**Found by** an independent check, 2027-01-09.

**How it showed.** A stream with `updateLookup` got error 117, after which no driver resumes, and could not pass that event while the name was closed.

**Cause.** The lookup passed on the closed name's error.

**Fix.** It gives `null`, as it will once the collection has been replaced. Waiting was weighed: a restore that was interrupted would hold up every other collection's events.
A first fix also asked the route whether the name was closed, and failed in one run of three: a router with an old route resends the read under the new one.

**Test.** `test_a_lookup_finds_nothing_under_a_name_that_a_restore_has_closed`.
