# Costly TTL indexes froze every router

*2027-01-05 · limits · fixed*

**How it showed.** 40 empty collections, each with a TTL index and an 8 KB partial filter that took 0.25 s to compile, stopped every
router's thread for 6 s at a time, with no client connected.

**Cause.** Every five seconds a router began a pass over each collection at once, and each pass compiled all of its filters.

**Fix.** Filters are [compiled only when they are needed](bug-costly_partial_indexes_depose_every_primary.md). Collections whose
definitions are large or costly take turns within their database, which then rests for four times as long as the pass took, up to five
seconds. Going through the list pauses as other long work does.

**Test.** `costly_collections_expire_one_at_a_time` in `crates/router/tests/router/definitions.rs`.

**Cost.** Documents of such collections expire later, the more of them their database has. Ordinary collections do not wait for them.

**Independent check.** Staged. With 12 such indexes on one collection, or one in each of 20 databases, no router's ping waited
over 0.3 s, so routers no longer freeze. The 12 had not expired a due document after 12 s.

But the work still reached the group, whose primary parsed each pass's filter again. [That has been fixed since](bug-costly_ttl_indexes_keep_a_group_busy.md),
and with it the 12.
