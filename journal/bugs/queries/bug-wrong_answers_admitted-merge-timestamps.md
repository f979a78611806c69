# `$merge` stored `Timestamp(0, 0)`

*2027-01-05 · queries · fixed*

**How it showed.** MongoDB stores the time, where it inserts or replaces a whole document.

**Cause.** Only `$out` asked for that.

**Fix.** `$merge` does too, except with `merge` and `keepExisting`, which set fields.

**Test.** `test_merge_gives_the_time_to_empty_timestamps_in_whole_documents` in `tests/test_same_answers.py`.

**Cost.** None.

**An independent check** ran 16,000 new random commands against MongoDB 6.0.5. They were not aimed at this fix, and none
of their differences concerned it.
