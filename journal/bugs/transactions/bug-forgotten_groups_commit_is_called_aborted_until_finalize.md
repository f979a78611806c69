# A forgotten group's commit was called aborted in a cluster from 0.3.0

*2027-01-10 · transactions · fixed*

**Found by** reading, as two known issues with no test. An independent check then staged the first.

**How it showed.** A vouched catalog had forgotten an `addShard`, and so had every router. If the upgrade from 0.3.0 was not finalised, or 0.3.0 had added the group, they called its acknowledged commit `aborted`.

**Cause.** [A group that joins is made known to an earlier one](bug-forgotten_groups_commit_is_called_aborted_once_routers_restart.md), but format 30 did not do so. Groups that named no other were still taken for proof that none was missing.

**Fix.** Every join is now made known, finalised or not. That leaves the groups that joined in silence. A vouched catalog is trusted to list those only if it remembers that the cluster began after format 30, or that `finalize` found it whole.
Otherwise the answer is `OutcomeUnknown`, until `forgetUnknownOutcomes`. `finalize` stores its note in two steps around the search, so that a router which sleeps through a vouching cannot leave it in a catalog that has forgotten.

| Option, by reading | Why not |
|---|---|
| `finalize` tells each group of all, and a group of format 32 counts as told | A vouched group, and a successor, are raised to 32 without being told. And a catalog that has forgotten a group would tell them a short list |
| The same, with a marker in each group's list | It would spare the doubt for a disk from before `finalize`. But it needs a new row, or an ID that 0.4.0 would take for a missing group, and it must be passed to every newcomer |
| Trust a catalog whose recorded version is 31 or more | Reconciling a vouched catalog raises that record from the groups' |

**Two gaps beside it.** A group or a cluster that this build formed stored no version until `finalize`, so a process of 0.4.0 took it for format 30, and shut its own gates. Both now store 31.
And adding the first group again to a vouched catalog no longer notes that the cluster began after format 30.

**A restore through a router of 0.3.0** could leave `committed` on an erased transaction. `restore` now refuses such a router before it changes anything, and its fallbacks are gone.

**Cost.** Two catalog writes in `finalize`. A cluster from 0.3.0 needs an operator's word after one more kind of vouching.

**Left.** During a rolling upgrade, a router that still runs 0.4.0 gives that release's answer.

**Tests.** The script of this name, now with a full stop; `commit_in_a_group_that_the_old_release_added_is_called_aborted`; and `a_group_that_format_30_added_is_doubted_though_nothing_names_it`, in `crates/router/tests/router/vouching.rs`.
