# A cursor on one `_id` could repeat its document after a failover

*2027-01-05 · sharding · fixed*

**How it showed.** By reading; a test then confirmed that the first page was sent too soon.

**Cause.** The note that an `_id` has twins (`custody.twinned`) was used as soon as it was staged. A search for that `_id` then
became a scan, with a bookmark. A successor without the note looked for one document, and gave it again.

**Fix.** A change of custody that a search could notice moves `CollectionState::written_in`, so the page waits for it.

**Test.** `a_page_that_is_planned_for_twins_waits_for_the_note_of_them`, in `crates/shard/tests/shard/uncommitted.rs`.

**Cost.** A collection's reads wait for one replication round when a twin is noted, and when a move begins or is cleared up. Not measured.

**An independent check** read the fix, found nothing, and staged nothing new.
