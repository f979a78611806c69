# The catalog's election just after a loss stalled healthy groups

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the fixes to statuses, 2027-01-09. If the catalog lost its primary within a second of a loss being accepted, retryable writes and transactions in every group waited for it.
[The script](../../../tests/bugs/lost-groups/catalog_election_just_after_a_loss_stalls_healthy_groups.py) shows it.

**Cause.** A router that has heard of a loss needs the loss watermarks for each of those. It heard first, and read them up to a second later.

**Fix.** A listing that has news of a loss is not taken in until the watermarks have been read (`read_groups` in `router/src/routing/directory.rs`). The groups are then read again, so the listing is no staler for it.
If the catalog falls silent in between, the router is one that has not heard, which every rule already allows for. To read them right after the listing would only have narrowed the gap.

**Cost.** A router hears of a loss later by the time that it takes to read the watermarks. One that is starting still reads them just after its first listing, when it needs the catalog anyway.

**Test.** `healthy_groups_serve_whenever_the_catalog_elects_after_a_loss`, in `crates/router/tests/router/losses.rs`.
