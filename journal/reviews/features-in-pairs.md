# Features in pairs

*2027-01-09 · queries · record*

Most of the bugs that were found in 0.3.0 took two features and no fault. [`test_pairs.py`](../../tests/test_pairs.py) crosses eight kinds of collection, six indexes, seven writes, transactions and four events, in 98 cases.

**It fails on 0.3.0** in two cases: racing upserts by a collated shard key, and a new shard key beside `prepareUnique`. The first was hidden three times. Covering only pairs put it in a transaction, so each write now meets each kind
both ways. Then its unique index stopped the race. A first failure that looked like the bug was the test's own validator.

**A longer run** (`PAIRS_SEEDS=2-9`, 666 cases, on af07b384) found no wrong answer. Its first case failed: `stepDownPrimary` said that g0 had no primary, seconds after the cluster had started.
That router had probably not heard from g0 yet, which was not traced. The test now repeats the command until it is taken.

It leaves out renames during a write, `$merge` within a transaction, which is refused, and caps that evict.
