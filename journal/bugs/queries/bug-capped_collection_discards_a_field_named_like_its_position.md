# A capped collection discarded a field named like its position

*2027-01-10 · queries · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** A field named `\x01position` was acknowledged, and gone.

**Fix.** The one function that gives a document its position refuses such a field, so every kind of write does. A restore may bring one integer of that name.

**Others of the kind,** found by reading. A change stream hid an integer of that name in any collection, since its rows do not say which are capped. It now hides only a 64-bit one straight after `_id`, which other collections refuse. And a query for scores or distances overwrote fields named like its three measures. It now fails on such a match.

**Rejected.** Refusing the four names everywhere. Documents that have them could then not be imported again.

**Test.** Two in `tests/test_hidden_fields.py`.
