# A group that is receiving a range is called jumbo

*2027-01-10 · sharding · fixed*

**Found by** the drill `reshard`, 2027-01-10.

**How it showed.** One customer had 60% of a collection in three groups. The balancer named it, and also reported a jumbo with no key in a group that had only small customers. No data or answer to a query is affected.

**Cause.** The balancer plans by what each group will hold once its moves have ended. A move that fills an empty group to just over the mean makes that group the next donor. It has no range yet, so no cut is found, and the balancer gives up on it until its size changes by a sixteenth.

**Fix.** A search that fails while the group is receiving a range is not reported, and counts only until that move has ended.

**Test.** The script.
