# A retry applies twice after the only group is lost

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of statuses, 2027-01-09.

**How it showed.** A cluster's only group was lost, and restored from a backup. A late copy of an `$inc` that the backup held was then applied again.

**Cause.** All its claim replicas had gone with the group, so no number counted as old. That was thought harmless, since the first effect had gone too. But a restore brings it back.

**Fix.** [Routers remember each session's highest number](../../decisions/routers-as-witnesses.md), and report it after the loss. A router may have died, so `restore --lost-group`
also makes the backup's numbers old, and has every group bar them, before it inserts anything.

**Tests.** `nothing_runs_again_after_the_only_group_is_lost_if_its_router_lives_or_has_stopped` and `nor_does_a_dead_routers_write_once_a_backup_has_its_effect`, in `crates/router/tests/router/witnesses.rs`.
The simulator's `losses` catches it without `Rule::HeedUsedNumbers`.
