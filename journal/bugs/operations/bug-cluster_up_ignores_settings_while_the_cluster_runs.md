# `cluster up` ignored settings while the cluster ran

*2027-01-09 · operations · fixed*

**Found by** the independent check of tools, 2027-01-09.

**How it showed.** It exited 0 and said nothing, and the setting was not in force.

**Cause.** It starts only what is stopped.

**Fix.** [The one function that takes settings](bug-failed_turning_on_of_logins_strands_restarted_members.md) tells it, and it says that running processes need `cluster restart`. It restarts nothing unasked.

**Test.** The script, which `make test` runs.
