# A member that had been replaced twice never recovered in a group formed again

*2027-01-09 · retries · fixed*

**Found by** an independent check of the fixes to replication, 2027-01-09. It was a regression of 07e3ead3.

**How it showed.** The peers still had their first `--members`. After `--new-group` the member voted and was level, but stayed `recovering` for good.

**Cause.** It applied to be named with its last `--replaces`, which the primary had never heard of, and was refused.

**Fix.** An application from the very disk that holds an unnamed place is not checked against addresses. It turns nobody out. That has no cost.

**Left as it is.** Without `--new-group`, such a node stops at the gate, and names the `--replaces` that its peers would take.

**Test.** `a_founder_is_named_though_its_peers_never_listed_its_predecessor`, and the script `twice_replaced_member_never_recovers_in_a_group_formed_again`.
