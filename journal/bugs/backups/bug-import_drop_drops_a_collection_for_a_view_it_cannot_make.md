# An import dropped a collection for a view that it could not make

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

A view and its collection had changed places since the dump. The import dropped the collection, and the view was refused as a cycle.

**Cause.** A view under another name does not show that it can be made under its own.

**Fix.** All that concerns views comes first, and can be undone: the old views are dropped, a collection that gives way to one is renamed aside, and
the new views are made. A refusal puts all back. Only then is any stand-in renamed. The next import puts back what a killed one left aside. Working
out cycles in the client would have repeated the server's rules, and missed its other refusals.

**Test.** `test_a_view_and_its_collection_change_places_or_stay` in `tests/test_import_replacing.py`.
