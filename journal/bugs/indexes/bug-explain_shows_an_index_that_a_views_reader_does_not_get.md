# `explain` showed an index that a view's reader did not get

*2027-01-09 · indexes · fixed*

**Found by** an independent check, 2027-01-09. No release had it.

**How it showed.** For a user who could read a view's collection, but not one that it joins, it showed one key in one group. The query scanned every group.

**Cause.** 828500f8 keeps such a user's filters behind the view's stages, and `explained` planned without that barrier.

**Fix.** Both take the stages from `stages_of_view`.

**Cost.** The query still scans, unlike 0.3.0's. A filter that passed the barrier could be tried on joined documents that the view drops.

**Test.** The script, which `make test` runs.
