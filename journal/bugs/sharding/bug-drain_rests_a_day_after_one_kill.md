# A drain rested for a day after one kill

*2027-01-09 · sharding · fixed*

**Found by** the independent check of reshaping, 2027-01-09.

**How it showed.** A recipient's primary was killed during a long step of a move. `removeShard` then stood still, and said that the balancer kept trying.

**Cause.** A dead primary blames what it was doing, and the first such failure rested the collection for 24 hours. Expiry had the same rule.

**Fix.** Both now rest four times as long after each such failure: the balancer from five seconds, and expiry from a minute. The note says so. A document that really stops primaries now does so eight times in its first day, not once.

**Test.** `only_repeated_harm_brings_a_long_rest`, and the script, which depends on timing.
