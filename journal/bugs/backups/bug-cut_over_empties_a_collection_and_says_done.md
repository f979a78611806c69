# A cut-over emptied a collection and said that it was done

*2027-01-09 · backups · fixed*

Found by the independent check of streams, 2027-01-09.

A zone range was changed in the source during the comparison. `migrate --cut-over` exited 0, with 0 of 500 documents in the target.

**Cause.** To learn whether the source had changed, the cut-over ran the code that carries changes, after it had taken the digests. New zones made
that code drop the collection and make it again. It then compared definitions, which leave out zones.

**Fix.** `migrate/cut_over.rs` takes over once nothing is left to carry, and cannot carry anything. It reads the source's stream during the comparison
and after it, and any event of a chosen collection fails the run. It also lists both sides' definitions again, the source's zones among them. Adding
zones to the old comparison would have mended only this case.

**Siblings, each shown by a test on 0.3.0.**

- A group of the target that was lost after its comparison went unnoticed. Accepting a loss now voids every permit, and `getPermit` counts the losses. Each command with a permit reads the catalog once more. A loss in the source already ended the stream with error 286.
- A collection that was dropped from the target failed every run, and one that was made again there lost its shard key. Both are copied again.
- A unique or TTL index that only the target had survived the cut-over. It is dropped, with a warning, unless `--exclude-index` names it.
- A restart forgot an `--exclude` that had not been saved. It is saved at the start.
- `--to mongodb://host/staging --drop` replaced the databases of the source's names. It is refused.

**Tests.** `test_a_change_during_the_comparison_is_not_called_done` and those after it in `tests/test_migrate.py`.
