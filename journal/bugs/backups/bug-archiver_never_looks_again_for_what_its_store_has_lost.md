# The archiver looked for each object only once

*2027-01-09 · backups · fixed*

Found by the independent check of the fixes to archives and restores, 2027-01-09. A chunk that the store lost later was never noticed, though no time could be restored.

**Cause.** The patrol asked whether its round had ended at the start of a turn, when there was always a new segment.

**Fix.** It asks at the end of the turn. It now makes up to 64 looks after every segment, as the manual says.

**Test.** `tests/bugs/archiver_never_looks_again_for_what_its_store_has_lost.py`.
