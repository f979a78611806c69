# A large validator that a transaction made stopped every router

*2027-01-09 · catalog · fixed*

Found by the independent check of the fixes to writes, 2027-01-09.

A transaction made a collection whose options passed 8 KiB. Every router panicked, and did again within seconds of each restart.

**Cause.** Listings abridge a large entry, and a provisional one was settled by storing what a listing had given. An assertion forbids that.

**Fix.** Settling reads the whole entry first, which costs one read of the catalog for a large one. A cluster that is in this state recovers once its routers are upgraded.

**Test.** `test_a_transaction_makes_a_collection_with_a_large_validator` in `tests/test_write_rules.py`.
