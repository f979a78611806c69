# A tailable cursor waited for the catalog during an upgrade

*2027-01-09 · queries · fixed*

Found by the independent check of [the fix of cursors that are opened empty](bug-tailable_cursor_opened_empty_skips_documents_silently.md), 2027-01-09, which caused it.

While the gate was shut, asking it read the catalog, so the cursor's first document waited for the catalog's election. The cursor now goes by the version that its router last read.

**Test.** The bug's script, since it takes a node of 0.3.0.
