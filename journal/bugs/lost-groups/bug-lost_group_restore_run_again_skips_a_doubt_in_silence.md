# A second restore of a lost group passed over a new doubt

*2027-01-09 · lost-groups · fixed*

Found by the independent check of the fixes to archives and restores, 2027-01-09. A document that one run could not insert, and that was in doubt by the next, was left out unnamed, with exit 0.

**Cause.** Doubts were named once for each backup, and the first run had done that.

**Fix.** After that naming, `put_back` itself names each document that it finds in doubt, which fails the command. It costs nothing.

**Test.** `tests/bugs/lost_group_restore_run_again_skips_a_doubt_in_silence.py`.
