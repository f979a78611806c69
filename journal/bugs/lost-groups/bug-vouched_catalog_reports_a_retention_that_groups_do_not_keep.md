# A vouched catalog reported a retention that the groups did not keep

*2027-01-09 · lost-groups · fixed*

**Found by** an independent check of change streams, 2027-01-09.

**How it showed.** History was said to last a day, and a token of ten seconds got error 286.

**Cause.** The groups had a later revision of the settings, which the catalog had forgotten, and ignored its own.

**Fix.** Reconciling the catalog gives its settings a new revision, and tells the groups.

**Cost.** One more write at each vouching for the catalog. The forgotten setting is given up.

**Test.** The script of this name, which `make test` runs.
