# An insert writes over a kept copy that has its `_id`

*2027-01-09 · transactions · fixed*

Found by an independent check of kept ranges, 2027-01-09. Open. Before kept ranges, the whole range was lost.

**How it shows.** A range moves while a member of its recipient is down. The donor then gets a document with the `_id` of one that left, under
another shard key. If that member is vouched for, the range comes back without the one that left.

**Cause.** `is_taken` in `crates/shard/src/serve/insert.rs` lets an insert write over any orphan, kept or not.

**What is left to try.** No fix has been tried. The insert could take a twin's place while the orphan is kept. That changes ordinary inserts
after ordinary moves, so it needs the simulator and a check of its own.

**Superseded on 2027-01-10.** [Donors keep no ranges any more](../../decisions/ranges-arrive-on-every-disk.md), and such a move is refused. `a_range_is_refused_though_some_of_it_moved_back_or_its_donor_has_gone` now has the story.
