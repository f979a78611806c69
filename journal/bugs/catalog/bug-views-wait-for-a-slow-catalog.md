# Views waited for a catalog that was slow, and not silent

*2027-01-05 · catalog · fixed*

**How it showed.** `scripts/drill chaos --seed 1 --seconds 50 --faults starve_primary slow_link_to_primary slow_disk_of_primary` broke `others-serve` on a busy machine. The links of
the catalog's primary and of `g0`'s were delayed by 150 ms each way, and no read of a view in `g1` ended for 2.8 s, until the catalog's primary had handed over.

**Cause.** A read of such a primary takes 600 ms: one round trip to it, and one from it to its backups. A read of a view made four, one after another: to learn that the name is a view,
to learn that again, to learn that its source is not one, and [to check the definition at the read's time](bug-view-read-by-an-earlier-definition.md). The view's sponsor could have answered,
but it was asked only while the catalog was *silent*, and a slow primary is always answering someone.

**Fix.** The groups are also asked once the catalog has kept a request waiting for 150 ms (`with_stand_in`). That covers a collection's first use too. And a read makes two trips in place of four: it keeps the
entry that it first met, and takes a source whose route is cached for a collection, as it did while the catalog was silent. The source's groups say if that is stale. Nested views are checked together.

**Tests.** `a_view_does_not_wait_for_a_catalog_that_is_merely_slow` and `a_view_waits_only_twice_if_all_its_sponsors_are_slow_too`, in `router/copies.rs`. Without the fix each waits four times.

**Cost.** A lookup that takes the catalog over 150 ms asks every group for a copy, up to four times a second. A read of a view costs the catalog half what it did. Not measured.

## Independent check

By reading; nothing was found. No stand-in's answer rests on the catalog's being silent: a copy is checked as a cached route is, and a view by its sponsor. What a stand-in cuts short (making a collection,
settling a handover, taking a closed group out of entries) is left as a router's death would leave it. The entry that a read met is loaded within the command, used once, and only for its own name.
A stale cached source is found out by its groups, and the read starts again; in a snapshot session that is a `SnapshotUnavailable`, as it was while the catalog was silent.
