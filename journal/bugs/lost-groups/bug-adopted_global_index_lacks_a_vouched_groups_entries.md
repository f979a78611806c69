# An adopted global index lacked a vouched group's entries

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the fixes to vouching, 2027-01-09.

**How it showed.** The catalog and a group had both forgotten a global index. The catalog adopted it as finished, and queries by it missed documents.

**Cause and fix.** The group was reconciled before the catalog, so nothing retired the index. See [the late adoption of a move](bug-late_adoption_of_a_move_deletes_writes_made_after_vouching.md).

**Test.** `tests/bugs/adopted_global_index_lacks_a_vouched_groups_entries.py`.
