# Streams skipped a group that the catalog had forgotten

*2027-01-09 · catalog · fixed*

**Found by** the independent check of the fixes to restores and vouching, 2027-01-09.

**How it showed.** A new stream passed over that group's writes.

**Cause.** A vouched catalog had forgotten an `addShard`. Running routers went on serving the group's ranges, but statuses and streams ask only the groups that are listed.

**Fix.** A router keeps each group's entry, and any listing that finds one missing stores it again first (`router/src/routing/directory.rs`).

**Left.** Only the catalog had the addresses. If every router has restarted, nothing can write there, but its earlier commits are called `aborted` until the operator repeats the `addShard`.

**Tests.** The script of this name, which `make test` runs, and `a_router_lists_again_a_group_that_the_catalog_forgot`.
