# A new router followed the catalog's replaced machine

*2027-01-10 · replication · fixed*

**Found by** [an independent check](../../reviews/check-of-the-fixes-to-replaced-machines.md). While the catalog's sound members were silent, a replaced machine elected with an old disk and an empty one. Routers that started then read 50 acknowledged writes as missing.

**Cause.** Only running routers knew the catalog's latest membership.

**Fix.** [Data nodes keep it, and a new router hears them first](../../decisions/witnesses-of-the-catalog.md).

**Tests.** The script, and `a_new_router_follows_a_fork_of_the_catalog_only_once_an_operator_has_vouched_for_it` (router).
