# Streams were ended for memory that they shared

*2027-01-09 · limits · fixed*

Found by the independent check of overload, 2027-01-09.

**How it showed.** An insert of 3 MB ended 400 of 1,000 streams with error 146, in a router that used 200 MiB.

**Cause.** Each idle stream kept pointers to 1 MiB of the router's tail, was charged for all of it, and had no way to let go.

**Fix.** A stream gives back the tail's events after each batch. When memory is tight it also drops what it has read for itself, and a transaction's large result that it was holding back.
The rest of a split event goes to the disk, since a second lookup might make it differently.

**Test.** `test_idle_streams_let_go_of_events_and_lose_none` in `tests/test_stream_memory.py`.
