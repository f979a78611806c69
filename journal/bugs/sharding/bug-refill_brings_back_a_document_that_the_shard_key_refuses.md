# A refill brought back a document that the shard key refuses

*2027-01-09 · sharding · fixed*

Found by an independent check of kept ranges, 2027-01-09. A regression of 46fc2d58, never released. Fixed.

**How it showed.** A collection moved, lost its one document with an array in `site`, and was sharded by `site`. After a vouching the
document was back, and every backup exited 1.

**Cause.** A donor that owns nothing does not hear of the shard key, and the refill took a document with no valid key to have the empty one.

**Fix.** The refill leaves such a document out, and logs an error. Releasing the whole range on sharding would have lost all the others.

**Cost.** If a client had mended the document, and not deleted it, the mending is among the forgotten writes, and the document is missing.

**Test.** `a_document_that_a_later_shard_key_refuses_is_left_out` in `crates/router/tests/router/kept_ranges.rs`, and the script.

**Superseded on 2027-01-10.** [Donors keep no ranges any more](../../decisions/ranges-arrive-on-every-disk.md), and such a move is refused. `a_group_that_never_heard_of_the_collection_refuses_it_too` now has the story.
