# A drain of small hashed collections froze a router

*2027-01-09 · limits · fixed*

**Found by** an independent check, 2027-01-09.

**How it showed.** With 1,000 empty hashed collections, a drain moved about one a second, and pings to the balancer's router took seconds.

**Cause.** Each round weighed each such collection twice by making 4,096 sample keys, and never gave way.

**Fix.** A round counts the samples in each range by bisection, about 13 keys for a range. They are made only when a cut is chosen. The round also gives way between collections.

**Test.** `expected_samples_are_counted_without_being_made` (catalog) for the counts, and [the script](../../../tests/bugs/limits/drain_of_small_hashed_collections_freezes_a_router.py).
