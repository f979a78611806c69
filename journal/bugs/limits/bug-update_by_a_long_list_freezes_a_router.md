# An update by a long list freezes a router

*2027-01-09 · limits · open*

Found by the independent check of clients, 2027-01-09. With 500,000 ObjectIds in its filter, other clients waited for seconds.

**Cause.** Routing parses the filter several times without a pause, and each parse [sorted the list slowly](bug-long_list_in_a_later_match_deposes_a_primary.md).

**Tried.** With the faster sort, the longest step took 0.8 s of processor time in one run and 1.3 s in another, where the script allows 1.2 s and the manual 0.25 s.
What is left is to parse once for each write, or to route by only the clauses that name the shard key.

**Test.** The script, which depends on timing.
