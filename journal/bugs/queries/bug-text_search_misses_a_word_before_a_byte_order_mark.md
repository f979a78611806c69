# A text search misses a word before a byte order mark

*2027-01-09 · queries · open*

**Found by** the independent check of the fixes to queries, 2027-01-09.

**How it showed.** "crates\ufeff" is not found by "crates". MongoDB finds it.

**Cause.** Text/words.rs drops the mark after stemming and stop words; MongoDB does so before.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/text_search_misses_a_word_before_a_byte_order_mark.py), as an expected failure.
