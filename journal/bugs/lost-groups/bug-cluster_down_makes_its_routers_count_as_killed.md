# `cluster down` made its routers count as killed

*2027-01-09 · lost-groups · fixed*

**Found** by the independent check of the fixes to statuses, 2027-01-09. After one `cluster down`, any later loss left unused IDs `OutcomeUnknown`.

**Cause.** Routers and the catalog were signalled together, so no router could deregister.

**Fix.** `launch::stop` ends the routers before it signals the nodes, so a stop takes longer by the time that routers take to exit.

**Test.** `tests/bugs/cluster_down_makes_its_routers_count_as_killed.py`.
