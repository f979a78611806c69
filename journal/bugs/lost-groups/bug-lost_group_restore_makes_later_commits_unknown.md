# A lost group's restore made later commits unknown

*2027-01-09 · lost-groups · fixed*

**Found by** an independent check, 2027-01-09. Transactions that began after the loss were marked, in the sessions of a killed router of 0.3.0.

**Cause.** The marking asked whether a number might be a write's or a transaction's from before the loss. A dead router's reservation covers 1,024 numbers, but only for writes.

**Fix.** It asks what a claim asks: whether the number may be an earlier transaction's. So none that was let run after the loss is marked.

**Test.** [The script](../../../tests/bugs/lost-groups/lost_group_restore_makes_later_commits_unknown.py), which needs a build of 0.3.0.
