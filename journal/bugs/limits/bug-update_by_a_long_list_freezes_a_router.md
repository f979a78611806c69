# An update by a long list freezes a router

*2027-01-09 · limits · fixed*

Found by the independent check of clients, 2027-01-09. With 500,000 ObjectIds in its filter, other clients waited for seconds.

**Cause.** Routing parses the filter several times without a pause, and each parse [sorted the list slowly](bug-long_list_in_a_later_match_deposes_a_primary.md).

**Tried.** With the faster sort, the longest step took 0.8 s of processor time in one run and 1.3 s in another, where the script allows 1.2 s and the manual 0.25 s.

**Fix.** The router gives way after each parse that was long (`Runtime::paced`), in reads as in writes, and no step parses twice.
Parsing once was weighed: the parsed list would stay in memory, uncounted, for as long as the write waited. Routing by the shard key's clauses alone would not help a list of shard keys.

**Cost.** Such a write takes as much work as before, and rests for 5 ms after each parse.

**Test.** `a_router_gives_way_each_time_that_it_has_parsed_a_long_filter`, which counts work and not time.
