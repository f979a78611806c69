# A lost group's restore doubled a key until an upgrade was finalised

*2027-01-10 · lost-groups · fixed*

**Found by** the independent check of backups, 2027-01-10.

**How it showed.** Two documents had one key under `prepareUnique`, and the command exited 0.

**Cause.** While the gate was shut, the command fell back to an insert that checked nothing.

**Fix.** The fallback is deleted, for `import` too. The command asks for the cluster's version first, and refuses with nothing changed until the upgrade is finalised. So a group that is lost in the middle of an upgrade costs the way back.

**Test.** Only [the script](../../../tests/bugs/lost-groups/lost_group_restore_doubles_a_key_until_finalize.py).
