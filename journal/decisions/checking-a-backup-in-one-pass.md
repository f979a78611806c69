# Checking a backup in one pass

*2027-01-08 · backups · current*

To find repeated unique keys in bounded memory, the check read a collection once for each 16.8 million keys, and looked at one share of them each
time. That is quadratic: the main job's 3 TB would have meant 64 TB read. `tests/bugs/checking_a_backup_takes_quadratic_time.py` counts the readings.

| Option | Verdict |
|---|---|
| Keep every digest in memory | 450 million keys take about 14 GB in a hash set, on a machine that only runs backups. |
| Rely on each file being in `_id` order | Says nothing of other unique indexes, or of two groups' files. |
| A Bloom filter, and a second pass for its hits | Memory still grows with the keys, and a sound backup is always read twice. |
| **Spill 16-byte digests to 256 partitions, and sort each** | Chosen. 256 MiB of memory, and 7 GB of temporary file for 450 million keys, against 1 TB of their documents. |

The sizes are arithmetic. A digest does not say whose it is, so a backup that does have a repeat is read a second time, to name the document.

The script's 34 million documents were read 3 times, and now once. `a_repeat_is_found_whether_or_not_it_was_spilled` guards the spilling.
