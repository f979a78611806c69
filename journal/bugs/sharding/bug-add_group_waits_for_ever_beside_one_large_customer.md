# Adding a group waits for ever beside one large customer

*2027-01-10 · sharding · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** One value of the shard key had 35% of a collection, and the cluster grew to four groups. The balancer soon did all that it could, but `balancerStatus` stayed unbalanced, so `add-group --wait` never returned.

**Cause.** Only the balancer's memory said that a group had no range worth moving. Any router answers the status, from the sizes alone.

**Fix.** The balancer records such a group in the collection's entry, with its size and its heaviest key. The status goes by the same test as the balancer, and names the key. To survey the group for each status would need no new field, but reads its whole listing.
It waits for an upgrade to be finalised.

**Test.** `every_router_says_that_balancing_is_over_and_names_the_key_that_cannot_be_divided`, and the script.
