# A repair in a restored cluster of one group called half of a transaction committed

*2027-01-09 · transactions · fixed*

**Found by** an independent check of the known issues, 2027-01-09, which saw it once.

**How it showed.** After `restore --drop` and the loss of g0, `--lost-group --collection` put back one of two writes, and the status stayed `committed`.
It repeats every time if the routers were killed before the loss. If they were not, they report the number, and it does not show.

**Cause.** A restored commit was marked only if its number was known to precede the loss. With the only ledger gone, the repair itself makes it so. It marks a moment later,
but routers read those numbers once a second. And nothing at all made old the commits that another backup had brought, so a repair that left their collections empty did not mark them either.

**Fix.** Every restored transaction counts as from before the loss. The marking also reads the old numbers afresh.

**Cost.** If another backup is restored in full between a loss and its repair, the transactions that only it has become unknown too.

**Tests.** The script of this name, and `a_repair_marks_the_restored_commits_that_it_does_not_put_back`.
