# A new shard key waited for a whole move

*2027-01-09 · sharding · fixed*

Found by the independent check of reshaping, 2027-01-09.

An update that took a document from a moving range to the move's recipient hung until the handover.

**Cause.** An insert waits for an arriving copy with its `_id`, and this copy would go only after the update's own commit.

**Fix.** Whatever may be a twin takes a numbered place beside an arriving copy. The `_id` then counts as twinned in that group for good, so the collection's queries there are no longer answered from an index alone.

**Test.** `test_a_moves_copies_neither_refuse_nor_hold_up_a_write` in `tests/test_write_rules.py`.
