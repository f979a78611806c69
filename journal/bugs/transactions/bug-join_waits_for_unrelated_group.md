# A join waited for a group that it did not read

*2027-01-05 · transactions · fixed*

**How it showed.** A `$lookup` or `$unionWith` that read only in healthy groups waited for the election of any group of the joined collection.

**Cause.** A pipeline has one time, which must cover every acknowledged write that it could find. What a join will search for is not known
beforehand, so the router probed each joined collection whole. That asks all its groups, and waits for all its prepared writes.

**Options.** Leaving out a silent group, and checking when a search reaches it, can show the time to be stale after a batch has gone to the client.
All that could be done then is to fail. Nor would it get past a prepared write that the election has stranded in a healthy group.

**Fix.** The probes go out as before. If they are not all back in 20 ms while some group has no primary, or else in 500 ms, the pipeline also makes *trial runs*
(`router/src/read/freshness.rs`). In one, a search that could reach a group which has not answered is first probed for by itself. If that raises
the time, the run is thrown away and made again, and the same searches need no second probe. A run that leaves the time as it was is fresh, and its results
are the answer. They are held back until it ends, so `$out` and `$merge` write nothing from a run that is thrown away. Whichever ends first wins, the probes or a good run.

**Tests.** `a_join_waits_only_for_the_groups_that_it_reads_in_and_is_fresh_in_those` and `a_join_waits_only_for_the_prepared_writes_that_it_reads_and_then_sees_them`.
Both fail without the fix. `a_join_is_fresh_in_a_group_that_has_not_answered_its_probe` reads a stale document if a trial run does not probe.

**Cost.** None while the probes are prompt. Otherwise the whole pipeline runs before its first batch, once or usually at most twice, and its results are
held as a sort's are.

**What was left.** It went back to waiting [if there was no room for its results](bug-large_join_waits_for_unrelated_group.md), or after 16 runs. Probes [no longer wait for prepared writes](bug-large_join_waits_for_a_stranded_write.md), and trial runs make none of their own.

**Independent check.** Twelve readers joined, by `$lookup`, `$unionWith`, `$graphLookup` and `$facet` and into `$out` and `$merge`, two documents that transactions kept equal,
through 95 range moves, 18 drawn-out elections and 9 kills. None of 5,479 answers was stale or torn, and no `$merge` wrote twice. With a group down, 180 MB
of results kept their order, and a drop or a rename of the joined collection during the runs gave an answer wholly from one side of it. `$rand` is not supported.
