# A filtered stream with a very short wait never passes a large transaction when memory is short

*2027-01-09 · limits · open*

**Found by** the independent check of the fixes to writes and streams, 2027-01-09. It is a regression of a fix since 0.3.0.

**How it showed.** With query_memory_mib=16, a filtered stream gives empty batches for ever at a transaction whose first event has 12 MB. With a wait of 100 ms, or 64 MiB, it passes.

**Cause.** By reading: the batch ends on time while the event is held, and shed (router/src/read/watch/stream.rs) rewinds to it, every time.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/filtered_stream_never_passes_a_long_transaction_when_memory_is_short.py), as an expected failure.
