# A text search misses a word before a byte order mark

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09.

**How it showed.** "crates\ufeff" is not found by "crates". MongoDB finds it.

**Cause.** Text/words.rs drops the mark after stemming and stop words; MongoDB does so before.

**Fix.** `words` drops the mark as it parts the text, even for a search that heeds diacritics. A phrase keeps it. MongoDB 8.3 does both.
That changes the keys of the second version, which no release has made. The first version's are as they were.

**Test.** `test_a_byte_order_mark_is_no_part_of_a_word`.
