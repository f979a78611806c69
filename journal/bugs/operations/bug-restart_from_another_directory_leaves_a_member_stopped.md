# A restart from another directory left a member stopped

*2027-01-09 · operations · fixed*

**Found by** the independent check of tools, 2027-01-09.

**How it showed.** With a relative `secrets_dir`, it stopped a node and then could not read the authority's key.

**Cause.** The path was saved as it was typed.

**Fix.** [The one function that takes settings](bug-failed_turning_on_of_logins_strands_restarted_members.md) saves it whole. A cluster that an earlier release made keeps its relative path until the setting is given again.

**Test.** The script, which `make test` runs.
