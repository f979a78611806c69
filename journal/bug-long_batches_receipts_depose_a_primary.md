# Long batches' receipts depose a primary (open)

**How it showed.** A user with `readWrite` on one database sent 24 retryable batches of 100,000 deletes to a missing collection, and then repeated their first statements on 240 connections.
In 15 s the catalog had 7 elections and the data group 9. [The script](../tests/bugs/long_batches_receipts_depose_a_primary.py) shows it. The catalog is in reach since it [keeps such writes' verdicts](bug-paused_refusal_disagrees_with_a_miss.md).

**Cause.** A primary caches 64 MiB of large sessions. One that has been pushed out is read again with all its receipts, by any request that names it, and that was not counted as effort. So the primary served dozens between two breaks.
