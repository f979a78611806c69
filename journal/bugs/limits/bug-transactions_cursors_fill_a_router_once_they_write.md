# Transactions' cursors filled a router once they wrote

*2027-01-09 · limits · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09.

**How it showed.** Half of 100 open transactions, each with a cursor of 900 KB, got error 146 though the disk was free.

**Cause.** What a write had read ahead lay in a sorter, which an idle cursor does not spill.

**Fix.** It lies in the cursor's own buffer, which spills as any does.

**Test.** The script, which `make test` runs.
