# A vouching drops a unique index everywhere

*2027-01-10 · lost-groups · fixed*

**Found by** a reading of the manual's warnings, 2027-01-10.

**How it showed.** One group's old disk had a duplicate that had been deleted before the index was made. Every group then accepted duplicates, and only a log said why.

**Cause.** [An earlier fix](bug-vouching_leaves_a_unique_index_unenforced.md) opened the build again, so it ended as any failed build does.

| Option | Why not, or why |
|---|---|
| Turn it into a `prepareUnique` index | Nothing would stop, but the index would change in every group with nobody's consent |
| Mark it in the catalog, and have routers refuse | It needs a new format, and every path of a write must ask |
| **The group refuses writes** | Chosen. Its copy of the entry says that the index was finished, which tells this from an ordinary failed build, with no new row |

**Fix.** The index stays. Writes to the collection in that group wait while it is built, and fail if it cannot be, as do moves out. Deletions pass, so that an operator can remove the duplicates, and then make the index again.
Backups fail until then.

**Tests.** `a_unique_index_that_the_old_disk_breaks_stays_and_stops_that_groups_writes`, `no_duplicate_gets_in_while_a_unique_index_is_built_again`, and the earlier fix's script.
