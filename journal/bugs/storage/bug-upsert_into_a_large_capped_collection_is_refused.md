# An upsert into a large capped collection was refused

*2027-01-09 · storage · fixed*

Found by the independent check of writes, 2027-01-09.

It failed with 263, outside any transaction.

**Cause.** A search that is too long for one step runs as a router's transaction, and none can insert into a capped collection.

**Fix.** The group searches in slices, by position. Every insert comes later in that order, so of two rival upserts the second meets the first one's document.
Letting that transaction insert was rejected: documents would become visible out of order, and a tail could skip one.

**Cost.** That search reads the whole collection, and holds no snapshot. So it can miss a document that an update, running at the same time, makes match behind it.

**Tests.** `of_two_upserts_with_long_searches_one_inserts` in `crates/shard/tests/shard/capped.rs`, and `test_an_upsert_may_search_a_large_one` in `tests/test_capped.py`.
