# One large event filled a router's memory

*2027-01-09 · limits · fixed*

Found by the independent check of overload, 2027-01-09.

**How it showed.** With 300 streams, one document of 8 MB took a router that had 512 MiB by its settings to 2.5 GiB.

**Cause.** Each stream made its copy, gave way to the others, and only then borrowed the memory.

**Fix.** A batch borrows before the copy is made (`make_room` in `router/read/watch/stream.rs`). If it must wait, the stream first lets go of its events and its lookups, and takes them again afterwards.
A loan for an event that the pipeline dropped is repaid before the stream waits for more, or an idle stream would hold up its client's queries.

**Cost.** While memory is short, batches are smaller, and a stream that is behind may read a page twice.

**Test.** `test_streams_take_turns_at_copying_large_events` in `tests/test_stream_memory.py`.
