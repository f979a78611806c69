# A range could move to a group whose build of an index had failed

*2027-01-05 · sharding · fixed*

**How it showed.** It was suspected from reading, and then shown in a test of one group. It has not been seen on a cluster: a group that owns
nothing of a collection fails a build only if its primary is lost on one step several times over.

**Cause.** A recipient waited for builds that were running, and took no notice of one that had failed. Writes do not keep such an index, so it would not
have been unique there, though the catalog called it ready.

**Fix.** The recipient refuses the range, and names the index (`shard/src/moves/import.rs`).

**Test.** `a_group_whose_build_of_an_index_has_failed_takes_no_range`.

**Cost.** That group gets no range of the collection until the index has been dropped.

## Independent check

By reading: the refusal comes before anything of the range is stored, and a build that is still running is waited for as before. Nothing was found.
