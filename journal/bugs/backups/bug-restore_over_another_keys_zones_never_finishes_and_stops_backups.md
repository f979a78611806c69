# A restore over another key's zones never finished, and stopped backups

*2027-01-09 · backups · fixed*

**Found by** an independent check of restores, 2027-01-09.

**How it showed.** Every run failed as unfinished, with error 72, and `waybill backup` then refused the cluster.

**Cause.** The check at the start asked only whether the backup had some shard key.

**Fix.** It fits each range to that key, as sharding will, and refuses with nothing changed.

**Cost.** None.

**Test.** The script of this name, which `make test` runs.
