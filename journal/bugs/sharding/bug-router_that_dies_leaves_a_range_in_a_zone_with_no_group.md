# A router that died left a range in a zone with no group

*2027-01-09 · sharding · fixed*

**Found by** reading the fix to the race between a zone's new range and the removal of its last group, 2027-01-09.

**How it showed.** `removeShardFromZone` took out a zone's last group while `updateZoneKeyRange` was under way. That command's router stored the range and died, so the range stayed.

**Cause.** The range was stored first, and withdrawn if the zone then had no group. Only its own router would withdraw it.

**Fix.** The router first notes which revision of the entry it means to follow, and then cancels any claim on a group of the zone. Whoever takes out the last group revises each entry that is noted, before it lists the ranges.
So nothing is ever withdrawn, and a refused range no longer splits its bounds. It costs two more writes to the catalog for each range. A dead router's note stays until the zone's last group leaves.
Having the balancer withdraw such ranges was not chosen: it could not tell them from those whose zone lost its last group to `removeShard`.

**Test.** `that_holds_wherever_the_router_that_gives_the_range_dies` (router), which kills it at every step. There is no script, since the gap is one round trip.
