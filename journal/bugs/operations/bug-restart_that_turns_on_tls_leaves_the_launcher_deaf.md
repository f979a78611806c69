# A restart that turned on `tls` left the launcher deaf

*2027-01-09 · operations · fixed*

**Found by** the independent check of the second fixes, 2027-01-09.

**How it showed.** The setting was saved, and no process could be asked for its status.

**Cause.** [The check of settings](bug-failed_turning_on_of_logins_strands_restarted_members.md) asked only whether there were certificates at all.

**Fix.** It refuses a change of `tls` while any process runs.

**Test.** The script, which `make test` runs.
