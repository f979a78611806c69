# `node --check` took a log for the node's mark

*2027-01-09 · operations · fixed*

**Found by** a reading of the code, 2027-01-09.

**How it would show.** A node whose log is `db.market.log` is said to have another member's mark, so the check refuses it. No release has this.

**Cause.** It took the node's first open file with `.mark` anywhere in its name.

**Fix.** The whole name must have a mark's form, and is then compared exactly.

**Test.** `only_a_mark_is_taken_for_the_mark_in_use` in `crates/server/src/node/disk.rs`.
