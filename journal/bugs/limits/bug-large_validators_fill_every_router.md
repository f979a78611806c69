# Large validators filled every router

*2027-01-05 · limits · fixed*

**How it showed.** 100 empty collections with 4 MB validators took restarted routers to about 900 MiB, with no client connected.

**Cause.** The balancer, expiry, the steward of global indexes and every listing gathered all entries whole, and the cache of routes
counted entries and not bytes.

**Fix.** An entry whose options and indexes take over 8 KiB is *abridged* as it is read into a list: its long fields are left out. To store or
install an abridged entry is a broken invariant, so work that needs one reads it again, whole, one at a time. The cache of routes keeps
32 MiB of large definitions. `listCollections` and `listSnapshot` gather their answers within the queries' memory, and on the disk past 8 MiB.

**Test.** `large_definitions_are_abridged_in_lists_and_few_are_cached_and_none_is_lost` in `crates/router/tests/router/definitions.rs`,
`test_large_definitions_are_listed_whole_and_expire_documents` in `tests/test_containment.py`, and
`test_large_definitions_are_backed_up_whole` in `tests/test_tools_lose_nothing.py`.

**Cost.** A listing reads each large entry twice. A router that uses over 32 MiB of large definitions loads them again and again. The catalog still
sends every entry whole for each round of the balancer, and a router's memory still grows with the *number* of collections.

## Independent check

Every reader of a list of entries was followed, and none stores or installs an abridged one. A provisional entry is stored as listed, but has no options or indexes.
Five clients then ran 5,500 commands of 20 kinds on large validators, filters and views, while routers and primaries were killed and a group was removed. Nothing panicked, and no definition was cut short.

A later check found that [primaries held them all too](bug-large_definitions_fill_every_primary.md).
