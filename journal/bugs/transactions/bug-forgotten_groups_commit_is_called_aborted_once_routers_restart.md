# A forgotten group's commit was called aborted once the routers had restarted

*2027-01-09 · transactions · fixed*

**Found by** an independent check of the known issues, 2027-01-09.

**How it showed.** A vouched catalog had forgotten an `addShard`, and so had every router. They called a commit in that group `aborted`.

**Cause.** `prove_abort` took the catalog's list of groups to be complete. Only the catalog and the running routers had it.

**Fix.** A group takes no data until an earlier one has stored its name, and the others are told too. After a vouching, a router asks every listed group which others it knows of before it first
says `aborted`. While one is missing, the answer is `OutcomeUnknown`, and names it (`router/src/commit/recovery/forgotten_groups.rs`). A group also answers with the owners in its definitions, for those that joined under format 30.

| Option, by reading | Why not |
|---|---|
| Unknown after every vouching, until an operator's word | It gives up statuses that can be proved |
| Only look for unlisted owners of ranges | A collection that was made in the new group is in no other |
| Compare the versions of the claim replicas' placement | It names no group, and a forgotten removal looks the same |
| Store the addresses too, and list the group again | If it has since been removed, and its nodes stopped, the catalog could never be reconciled |

**Cost.** A request and a row, behind the gate `KNOWN_GROUPS`. `addShard` takes one more round, and a router two for each vouching.

**Left.** Nothing is stored or asked until the upgrade from 0.3.0 is finalised. A group that joined before then is missed unless it owns part of a collection that another holds. [Both have since been fixed](bug-forgotten_groups_commit_is_called_aborted_until_finalize.md).

**Tests.** The script of this name, `nothing_is_called_aborted_while_a_group_that_every_router_forgot_is_missing` and `a_forgotten_group_is_missed_though_no_range_names_it`.
