# A promotion took a source that was full of connections for lost

*2027-01-10 · standby · fixed*

**Found by.** The independent check of the reworked standby, 2027-01-10.

**How it showed.** With the source's routers at `connections_max`, the plain `promote` exited 0, and both clusters took writes.

**Cause.** A full router closes most new connections without a word. The probe took that for silence, since a load balancer with no routers does the same.

**Fix.** At an address that the source has listed as a router's own, hanging up twice counts as an answer. Once is not enough, since a dying process does that. `promote` then stops the source if it can get in, and otherwise fails. It costs a quarter of a second in that case.

**What is left.** A full source is still taken for lost if only a load balancer can be reached, or if it has listed no routers, as before format 33.

**Left.** A full source is still taken for lost if the follower has learnt of none of its routers: before format 33 is finalised, or if it followed only in the routers' first seconds.
The test showed that on a quiet machine, seven times in seven, and this script and [its sibling](bug-promotion_leaves_a_source_with_an_unlisted_router_taking_writes.md) twice in six each. A new cluster lists its routers up to a second late, and a follower reads the list every 10 s.
All three now wait until the routers are listed. Nobody else has checked that change. With no list, the stored hosts should count as routers' own.

**Test.** `test_a_source_that_is_full_of_connections_is_not_taken_for_lost` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/promotion_takes_a_source_in_a_rush_of_connections_for_lost.py).
