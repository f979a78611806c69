# A move's copy refused a free collated `_id`

*2027-01-09 · sharding · fixed*

Found by the independent check of reshaping, 2027-01-09.

An insert was a duplicate of a deleted document.

**Cause.** Any live entry of a unique index counted. The collated `_id_` is the one such index that does not begin with the shard key, so its entry can be an orphan's.

**Fix.** `check_unique` counts only documents that the group owns. One that has arrived since the snapshot is a conflict. It need not wait for an arriving copy, which has a place of its own. It costs nothing, since the holder was already read.

**Test.** `test_a_moves_copies_neither_refuse_nor_hold_up_a_write` in `tests/test_write_rules.py`.
