# A flipped bit made a node ignore live settings

*2027-01-09 · operations · fixed*

**Found by** the independent check of members, 2027-01-09.

**How it showed.** One bit raised the revision in a node's `directives.json`. From its next start the node took every change and reset for old news.

**Cause.** The file had no checksum.

**Fix.** It has one, in a field that the last release ignores (`server/src/node/kept_directives.rs`). A damaged copy is dropped. One without a checksum keeps its settings and loses its revisions, which also mends a node that has already been hit.

**Cost.** A node whose copy is damaged goes by its own settings until a router reaches it.

**Test.** `no_flipped_bit_changes_a_setting_or_raises_a_revision`.
