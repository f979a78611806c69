# A resync over a slow link drowned in its own resends

*2027-01-09 · replication · fixed*

**Found by** reading, in the independent check of tools and upgrades, 2027-01-09. It was then shown on the replicas alone, and not on real processes.

**How it showed.** Over a link that carries a chunk in two seconds, a copy had done 19% in half as long again as all of it needs.

**Cause.** Eight chunks are asked for at once, which is 2 MiB. Each was asked for again after an election timeout, though it was only queued, and the donor sent it again behind the rest.

**Fix.** A chunk is asked for again if a later one has overtaken it, or if the donor has been silent. The wait for that doubles each time, up to four election timeouts.

**Failed.** Doubling the wait when a repeat arrives. By then 64 more were queued, and the copy had done only 62%.

**Cost.** After two silences in one copy, the loss of all outstanding requests is noticed in four seconds, and not one. A link under 50 KiB/s still counts as a silent donor.

**Test.** `a_copy_over_a_slow_link_does_not_fill_it_with_repeats`.
