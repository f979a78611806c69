# A repair from an archive in two steps left commits unknown

*2027-01-09 · lost-groups · fixed*

**Found by** an independent check, 2027-01-09. The second step did not take back the first one's marks.

**Cause.** Marks named their backup by its manifest's sum, which for an archive depends on the choice of collections.

**Fix.** They name it by its time. The two steps must give the same one.

**Test.** [The script](../../../tests/bugs/lost-groups/lost_group_restore_from_an_archive_in_two_steps_leaves_commits_unknown.py).
