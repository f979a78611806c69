# A refill loses a unique index to the documents that it replaces

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the last fixes, 2027-01-09. Earlier builds drop the index too, and keep the duplicate as well.

**How it showed.** A collection left a group, lost a duplicate, got a unique index and came back, all while one member was down. After a vouching for that member every document was right, but the index had been dropped everywhere.

**Cause.** Reconciling installs the definition first, so the index is built over the old disk's documents, and fails. The refill then deletes those, but nothing begins the build again.

**Not attempted.** It was found after the server had been frozen for its last checks. A refill could begin a failed build of its collection again, before builds are reopened.

**Test.** The script.

**Superseded on 2027-01-10.** [Donors keep no ranges any more](../../decisions/ranges-arrive-on-every-disk.md), and such a move is refused. `a_range_that_left_and_came_back_is_as_the_old_disk_has_it` now has the story.
