# A migration to MongoDB copied nothing under a compound index

*2027-01-09 · queries · fixed*

**Found by** an independent check of the fixes to migrations, 2027-01-09. No release had it.

**How it showed.** With an index on 100 tags and a summary, none of 4,000 documents was copied in 90 s.

**Cause.** The fix for heavy indexes bounded a transaction by its documents' bytes. A compound index repeats the summary in each tag's key, so 256 KiB made 5 MB of keys.

**Fix.** The keys are now listed. A transaction takes 512 KiB of them, counting 128 bytes more for each. Where they cannot be listed, every eight bytes of the document count as a key.

**Cost.** The migration lists each document's keys. The script takes 12 to 24 s on a busy machine.

**Test.** `a_part_is_bounded_by_the_keys_that_its_documents_make` (backup), and the script.
