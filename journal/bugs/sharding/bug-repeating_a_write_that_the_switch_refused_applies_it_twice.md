# Repeating a write that the switch refused applies it twice

*2027-01-10 · sharding · fixed*

**Found by** the independent check of shard keys' fixes, 2027-01-10.

**How it showed.** An `updateMany` met the switch half way, and failed with 121. It was repeated, as the manual said, and 1,200 parcels paid twice.

**Cause.** The advice was wrong. Outside a transaction each document commits alone, as in MongoDB, so any error can leave a write of many partly done.

**Fix.** The manual says to repeat only a transaction or a write of one document. The server is unchanged.

**Test.** The script, which passes once the page no longer gives that advice.
