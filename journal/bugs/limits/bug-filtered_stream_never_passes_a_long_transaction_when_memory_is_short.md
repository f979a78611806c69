# A filtered stream with a very short wait never passes a large transaction when memory is short

*2027-01-09 · limits · fixed*

**Found by** the independent check of the fixes to writes and streams, 2027-01-09. It is a regression of a fix since 0.3.0.

**How it showed.** With query_memory_mib=16, a filtered stream gives empty batches for ever at a transaction whose first event has 12 MB. With a wait of 100 ms, or 64 MiB, it passes.

**Cause.** By reading: the batch ends on time while the event is held, and shed (router/src/read/watch/stream.rs) rewinds to it, every time.

**Fix.** A stream that lets go of a held event remembers how far it had come. Once it has made that event again it skips to there, and reads at least one more page, however short its wait.
Keeping the event would have broken the bound on memory, and reading on to the transaction's end the client's wait.

**Cost.** While memory is short, each such batch reads the large event again, as it did before.

**Test.** `test_a_stream_that_lets_go_of_a_large_event_passes_the_rest_of_its_transaction`.
