# A second vouching made routers delete users that nobody had dropped

*2027-01-10 · security · fixed*

**Found by** the independent check of [the fix for dropped users](bug-vouched_catalog_lets_a_dropped_user_log_in.md), 2027-01-10.

**How it showed.** An operator vouched for an old disk, and then for a later one that had turned up. Routers deleted a user and a role that it had. No release had this.

**Cause.** A router took whatever the first disk lacked for dropped. We had foreseen that, and wrongly thought it harmless.

**Fix.** An absence counts as a drop only if the catalog has not been vouched for since the last review.

**Test.** `a_user_that_one_vouched_disk_lacked_comes_back_with_a_later_one` in `crates/router/tests/router/users.rs`, and [the script](../../../tests/bugs/security/second_vouching_makes_routers_delete_users_that_nobody_dropped.py).
