# An archive went on with no gap after a vouching, and could not be restored

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of clients, 2027-01-09. The archiver stored segments whose time went backwards, and said `Following`.

**Cause.** It resumed by time, which [cannot tell two histories apart](bug-token_from_lost_history_skips_writes_after_vouching.md).

**Fix.** It resumes by a token, and never follows a segment with an earlier one. A segment names its history only after a vouching, and 0.3.0 cannot read such a one. Our first draft forgot the name whenever a base was due, and so made a second gap; the script passed all the same.

**Tests.** `tests/bugs/archive_cannot_be_restored_after_vouching_with_no_gap.py`, and `test_a_vouching_makes_one_gap_and_no_more` in `tests/test_archive.py`.
