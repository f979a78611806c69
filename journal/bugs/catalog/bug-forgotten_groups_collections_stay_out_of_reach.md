# A forgotten group's collections stayed out of reach

*2027-01-09 · catalog · fixed*

**Found by** an independent check of the fixes to forgotten groups, 2027-01-09, by reading.

**How it showed.** A vouched catalog had forgotten g1 and a collection there. A restarted router reconciled it before g1 was listed again, by another router or by `addShard`. The collection then read as empty for good.

**Cause.** Only a reconciliation looked for collections with no entry, once for each vouching.

**Fix.** After a vouching, the balancer adopts any collection that a group owns and no entry lists. It keeps nothing, so a router's death does no harm. Every router also lists the groups when it hears of a vouching, though another has done the reconciling.
Reconciling again whenever a group is added was not chosen: every later `addShard` would have reopened it, and made vouched groups wait.

**What is left.** Until the balancer's next round the name reads as empty. If it is written to before then, the old collection becomes `NAME_recovered_NUMBER`.

**Test.** `a_group_that_is_listed_again_late_still_gives_back_its_collections` (router), and the script of this name.
