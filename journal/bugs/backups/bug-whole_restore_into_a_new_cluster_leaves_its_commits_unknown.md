# A whole restore into a new cluster left its commits unknown

*2027-01-09 · backups · fixed*

**Found by** an independent check, 2027-01-09. After restores of Tuesday, Monday and Tuesday, the commits between the two stayed unknown.

**Cause.** [Marks were taken back](../lost-groups/bug-whole_restore_after_a_lost_groups_leaves_its_commits_unknown.md) only for the cluster's own backups, whose times can be compared with theirs.

**Fix.** Another cluster's backup is taken out of every mark that was made here. Those that it brings itself stay.

**Test.** [The script](../../../tests/bugs/backups/whole_restore_into_a_new_cluster_leaves_its_commits_unknown.py), which `make test` runs.
