# A collection that the catalog had forgotten came back in its elections

**How it showed.** An independent check vouched for a catalog on old disks, which forgot a collection, and made another of that name. In the catalog's next election, a
router that knew of neither found the forgotten one. It had an insert acknowledged there, where no other router would look, and went on using it after the election.

**Cause.** Groups [keep a forgotten collection](bug-vouched-catalog-reuses-collection-ids.md#independent-check) for good, and with it
[a copy of its route](bug-catalog_election_stalls_healthy_groups.md). They give that out while the catalog is silent, and never call it stale.

**Fix.** Once the catalog has been vouched for, a router takes a group's copy only for a later version of a collection that it knows already (`router/src/routing/copies.rs`).

**Test.** `a_collection_that_a_vouched_catalog_has_forgotten_does_not_come_back_in_its_elections`, in `crates/router/tests/router/foundings.rs`. It fails without the fix.

**Cost.** In such a cluster, for good, a router's first use of a collection or a view waits for the catalog's election.

**Limits.** A router that ran before the vouching may have such a route cached, and must be restarted.
