# A group whose members are replaced while routers are stopped is never found again (open)

*2027-01-10 · replication · open*

**Found by** the independent check of the operator's tools, 2027-01-10.

**How it showed.** Three replacements exit 0. Every request for the group then times out, `addShard` refuses its new addresses, and `cluster status` says that all is well.

**Cause.** Only routers copy a group's new addresses into the catalog, and they hear of them only from an address that they know.

**Fix.** None yet. `addShard` could accept new addresses whose nodes have the listed incarnation.

**Test.** As an expected failure, [the script](../../../tests/bugs/replication/group_whose_members_are_replaced_while_routers_are_stopped_is_never_found_again.py).
