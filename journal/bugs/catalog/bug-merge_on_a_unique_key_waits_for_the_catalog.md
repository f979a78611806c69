# A `$merge` on a unique key waited for the catalog's election

*2027-01-09 · catalog · fixed*

**Found by** the independent check of the core, 2027-01-09.

**How it showed.** Through a router that had not used the target yet, it waited while upserts were served.

**Cause.** The end of a build was stored only in the catalog, so the groups' copies of the entry still said that the index was being built.

**Fix.** It is shared with the groups, at one request to each.

**Test.** The script, which `make test` runs.
