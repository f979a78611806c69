# A search missed the words around a middle dot

*2027-01-09 · indexes · fixed*

Found by the independent check of public reports, 2027-01-09. Japanese names that the katakana middle dot parts were one word, as were words with a soft hyphen.

**Cause.** The delimiters lacked Unicode's `Hyphen`. Putting every character below U+20000 to MongoDB 8.3 found five that only it parts words at, and two that only it drops.
Waybill parts words at 51 more and drops 561 more, since its tables are later. Those stay.

**Fix.** New text indexes have `KeyVersion::Second`, once the gate `SECOND_KEYS` is open. An older index keeps its rules, and searches go by the rules of their index:
by any others, its stored entries would be neither found nor removed. It has to be made again to gain the fix.

**Test.** `test_words_are_parted_at_a_middle_dot_and_a_soft_hyphen`. `library_keys.rs` holds both versions fixed.
