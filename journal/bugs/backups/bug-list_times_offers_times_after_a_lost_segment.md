# Times after a lost segment were offered

*2027-01-09 · backups · fixed*

**Found by** an independent check of the operator's tools, 2027-01-09. `--list-times` offered the rest of a stretch that had lost a segment, and each restore there was refused.

**Cause.** A binary search for the stretch's end stepped over the hole.

**Fix.** It searches only the segments that the store lists without a break. A lost chunk is still found only by `--check`, or by the archiver.

**Test.** `test_no_time_after_a_lost_segment_is_offered`, in `tests/test_archive_health.py`.
