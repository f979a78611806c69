# A tailable cursor was called overtaken after an upgrade

*2027-01-09 · queries · fixed*

Found by the independent check of [the fix of cursors that are opened empty](bug-tailable_cursor_opened_empty_skips_documents_silently.md), 2027-01-09, which caused it.

An old node took the first insert, and the cursor read it after `finalize`, and failed with 136. It asked the gate when it met the document.
It now trusts a position only if the gate was open before a read that found the collection empty.

**Test.** The bug's script, since it takes a node of 0.3.0.
