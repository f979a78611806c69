# A collated filter over combining marks deposed a primary

*2027-01-09 · limits · fixed*

Found by the independent check of the fixes to writes, 2027-01-09. No release had it.

Each of 400 comparisons took about 18 ms over a letter with 2 MB of accents, and was charged for two bytes.

**Cause.** [The fix to the charge](bug-collated_in_fails_on_one_large_document.md) wrongly took a comparison to end at the first unlike letter. The collator also gathers the marks after it.

**Fix.** That charge applies only if the next bytes are ASCII too. Otherwise the marks are charged as before.

**Test.** `test_a_comparison_is_charged_for_the_accents_after_its_last_letter` in `tests/test_collated_keys.py`.
