# A router that started beside a full catalog committed nothing

*2027-01-09 · transactions · fixed*

**Found by** an independent check, 2027-01-09. With 8 MiB left on the catalog's disks, it refused every commit and retryable write, to groups with room.

**Cause.** It must [register](../../decisions/routers-as-witnesses.md) first, and that write could not take the reserve's last 32 MiB.

**Fix.** It can. It is one small document for each start of a router. Serving without it would allow a false `aborted` after a loss.

**Test.** `a_router_that_starts_once_the_reserve_has_gone_commits`, in `crates/router/tests/router/full_catalog.rs`.
