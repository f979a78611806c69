# A global index on `_id` said ok and did nothing

*2027-01-10 · indexes · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** `createIndex({_id: 1}, {global: true})` answered that the index exists, and the console had advised it.

**Fix.** `createIndexes` and `collMod` refuse it by name (238), and the console's advice excepts `_id`. That index has no entry in the catalog to carry a generation, and a read by `_id` asks every group so as to find twins.

**Test.** The test of refused features in `tests/test_watching.py`.
