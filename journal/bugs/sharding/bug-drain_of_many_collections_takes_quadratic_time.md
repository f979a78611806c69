# A drain of many collections took quadratic time

*2027-01-09 · sharding · fixed*

**Found by** the independent check of reshaping, 2027-01-09.

**How it showed.** Each empty collection took a few milliseconds to move among 300, and a tenth of a second among 6,000.

**Cause.** Only a round started moves, sixteen at most, and the rest between rounds grows with the catalog.

**Fix.** During that rest, the end of each small move out of a draining group starts the next, by the round's census. Each move still reads its entry, the groups and the balancer's switch afresh. `stopShardDraining` may take up to four seconds longer to stop small moves.

**Test.** The script, which depends on timing. It now gives 3 ms for each among 300, and 6 ms among 6,000.
