# A paused router closed a name after a rival restore had finished

*2027-01-09 · backups · fixed*

**Found by** the independent check of archives under hung routers, 2027-01-09, by reading.

**How it showed.** In a test of the router, the write that closes a name was held up after its permit had been checked. It took effect after the next restore's fence.

**Cause.** A fence revises the entries of the permit's database, so that such a write loses its race. A restore's permit is the staging database's, but it changes entries in any.

**Fix.** That permit's fence revises every entry. A restore fences once more before it opens what a rival has left closed.

**Cost.** Two small writes to the catalog for each collection of the cluster, in each restore. Not measured.

**Test.** `a_restores_fence_stops_the_late_closing_of_a_name_in_any_database`.
