# A vouching gave a user a revoked role that the disk never had

*2027-01-10 · security · fixed*

**Found by** the independent check of [the fix for dropped users](bug-vouched_catalog_lets_a_dropped_user_log_in.md), 2027-01-10.

**How it showed.** A reader became `root` after a vouching. No release had this.

**Cause.** A router gave the catalog the latest revision that it had seen. That held a grant which another router, since restarted, had revoked.

**Fix.** A router gives back only what its revision and the disk's both allow. An operator repeats the grants, as before.

**Test.** `no_router_gives_a_vouched_catalog_a_grant_that_another_may_have_revoked` in `crates/router/tests/router/users.rs`, and [the script](../../../tests/bugs/security/vouching_gives_a_user_back_a_revoked_role_that_the_disk_never_had.py).
