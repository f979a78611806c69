# A vouched catalog let a dropped user log in

*2027-01-10 · security · fixed*

**Found by** the independent check of security, 2027-01-10.

**How it showed.** The user read what was written after the drop, through routers that had refused them.

**Cause.** Routers took the vouched catalog's users in place of what they knew.

**Fix.** Each router remembers the drops and the latest revisions that it has made or seen, of up to 100,000 users and roles. Once the catalog has been vouched for, every read of users passes through that memory, and the router makes the changes again for the others. Revisions now go by the time, so a router that comes back late cannot undo a change that was made after the vouching.

A change is still undone if every router that saw it has been restarted. Copies in the data groups would close that, but would make `dropUser` wait for a group.

**Test.** `what_any_router_saw_taken_away_stays_so_after_a_vouching` in `crates/router/tests/router/users.rs`, and [the script](../../../tests/bugs/security/vouched_catalog_lets_a_dropped_user_log_in.py).
