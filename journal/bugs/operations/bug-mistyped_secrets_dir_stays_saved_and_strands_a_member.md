# A mistyped `secrets_dir` stayed saved, and stranded a member

*2027-01-09 · operations · fixed*

**Found by** the independent check of the second fixes, 2027-01-09.

**How it showed.** `cluster restart` stopped a member, and could not start it again.

**Cause.** [The check of settings](bug-failed_turning_on_of_logins_strands_restarted_members.md) asked only whether there were certificates at all.

**Fix.** It refuses another directory while any process runs.

**Test.** The script, which `make test` runs.
