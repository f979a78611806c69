# `collMod` and `dropIndexes` stayed half done

*2027-01-05 · catalog · fixed*

**How it showed.** A router died during one of these commands. The catalog showed the change, but routers that had the old route
went on with the old validator, or the dropped unique index, for good.

**Cause.** Both stored the new entry and then told the groups, and nothing recorded that the telling was owed.

**Fix.** The entry is stored as *untold*, and that is cleared once every owner has installed it. The balancer tells the groups of
any untold entry in its next round. So does any command before it shows the options or the indexes, or refuses to drop an index
that is not listed. The removal of a failed build and the withdrawal of a shard key work in the same way.

**Test.** `a_listed_validator_is_enforced_wherever_its_router_dies` and
`a_dropped_index_is_not_enforced_wherever_its_router_dies`, in `crates/router/tests/router/changes.rs`.

**Cost.** One more field in the entry, and one more write of the catalog for each such command; the time was not measured. While a
group that has still to be told is down, `listIndexes` of that collection and `listCollections` of its database fail, as they do
during a drop. Reads and writes are not held up.

**An independent check** paused and killed `collMod` and `dropIndexes` in [the same
search](bug-rename_misjudges_its_own_outcome.md), and then wrote through a router with an old route. What was listed was
enforced.
