# A migration to MongoDB copied nothing under a heavy index

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fixes to migrations, 2027-01-09. No release had it.

**How it showed.** Of 3,000 documents with 400 indexed tags each, none was copied in four minutes. Release 0.3.0 took 16 s.

**Cause.** Each thread's batch had become one transaction, so that a stopped run's writes could be made void. Together, eight of them held more dirty data than MongoDB's cache allows.
It refuses one that is too large alone, but these it only stalled.

**What failed.** A `maxTimeMS` of two seconds, with smaller batches after it. A stalled statement does not heed that limit: none of the eight ended in 90 s.

**Fix.** A transaction takes at most 256 KiB of documents, divided by the collection's indexes, whether it inserts them or deletes them. Any few bytes may make a key, so that bounds the keys without working them out.

**Cost.** More commits for a collection with indexes. The script takes 28 s on a busy machine.

**Test.** The script, which `make test` keeps.
