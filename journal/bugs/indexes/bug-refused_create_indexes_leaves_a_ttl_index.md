# A refused `createIndexes` left its TTL index

*2027-01-05 · indexes · fixed*

**How it showed.** One command asked for a TTL index and a unique one. It was refused for a duplicate key, but the TTL index
stayed and deleted the documents.

**Cause.** The entry did not say which indexes were begun together, so any other router that looked at the collection, and any
rename, finished them one at a time. A command could also be told that its build was aborted when a rename had only taken the
finished indexes to another name.

**Fix.** Each index records its *build*. Whoever finishes a build marks all of it built or removes all of it, and `dropIndexes` of
one stops it all. The command reads its outcome from the entry, which it follows by the collection's id. A command that wants an
index of another's build lets that end before it begins its own. A failure to reach the groups or the catalog after the build is
recorded is reported as an unknown outcome (`HostUnreachable`), and a refused command no longer leaves an empty collection.

**Test.** `indexes_that_were_asked_for_together_fail_together_whoever_finishes_them`,
`indexes_that_a_rename_took_along_are_not_reported_as_failed` and `a_refused_command_makes_no_collection`, in
`crates/router/tests/router/changes.rs`.

**Cost.** One more field for each index in the catalog. A command whose router was paused while another removed its failed build
is told `IndexBuildAborted`, without the duplicate key.

**An independent check** broke it in [the same search](../catalog/bug-rename_misjudges_its_own_outcome.md). While the command's router was
paused, another finished the build and `$out` replaced the collection, copying the index. The command was told
`IndexBuildAborted`, and its TTL index lived on. It now says that the outcome is unknown if a later collection of the database
has its indexes, at the cost of one more read of the catalog for an aborted build:
`no_index_that_out_has_passed_on_is_reported_as_refused`. The heir is not found if the collection was also renamed to another
database meanwhile (`tests/bugs/create_indexes_misses_an_heir_in_another_database.py`).
