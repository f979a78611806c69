# A stopped source never answered a write without the shard key

*2027-01-10 · backups · fixed*

**Found by** an independent check, 2027-01-10. A transaction whose write matched nothing was also told to run again, time after time.

**Cause.** Such a write is a transaction of the router's own, and even its failure is committed, as a receipt. A stopped group refuses every vote, and the router took that for a conflict.

**Fix.** When a vote is refused for the mode, the router reads the mode. If the cluster has been stopped, the write or the commit fails with `UserWritesBlocked`, and leaves no receipt.
After any other change of mode a rerun can succeed, so the reason alone would not do.

**Test.** [The script](../../../tests/bugs/backups/stopped_source_never_answers_a_write_without_the_shard_key.py), which `make test` runs.
