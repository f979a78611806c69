# A failed `import --drop` empties MongoDB's time series if its options differ

*2027-01-10 · backups · fixed*

**Found by** an independent check of the operator's tools, 2027-01-09.

**How it shows.** The live time series has a coarser granularity than the dump's. The import drops it and makes it again, and MongoDB refuses the inserts. The import exits 1, and names the whole replacement, which it keeps. The name is empty until the import is run again.

**Cause.** MongoDB has no step that replaces a time series with one of other options.

**What was fixed.** If only the lifetime differs, or the dump's buckets are longer, `$out` now replaces the measurements in one step, and `collMod` the options. The longer lifetime holds meanwhile, and stays if the import fails.

**What was tried for the rest,** on MongoDB 8.3.7.

| Option | Result |
|---|---|
| `renameCollection` | Refused (166). |
| `$out` with the dump's `timeseries` | Refused, since it must match. |
| `collMod` to a finer granularity | Refused (72). |
| Rename `system.buckets.NAME` over the live one | One step, but the view keeps the old span. `collMod` does not mend it, and a `create` with the listed options then fails. Other fields would be read wrongly. |
| Drop, and then rename the buckets or `$out` | Not built. It would pass the script, whose fault is in `insert`, but a failure after the drop would still leave no measurements. |
| Keep the live granularity | Not built. The manual offers the dump's options. |
| Refuse, before anything is replaced | Chosen. No path now drops a collection that has measurements and then fills it. |

**Cost.** The user drops such a collection by hand. That includes an ordinary collection that a time series would replace, and the reverse.

**A renamed first index** also made `$out` fail, and had taken the drop. Refusing it would have been safe, but `readWrite` may drop an index. So the import drops the clashing one, overwrites, and makes the dump's. If `$out` fails, it makes the old one again.

**Left.** A MongoDB too old for `$out` to write a time series is found only at that step. That collection is unchanged, but earlier ones have been replaced.

**Test.** The script, and `test_mongodbs_time_series_is_not_dropped_for_options_that_can_be_changed` in `tests/test_mongodb_tools.py`. The script of the missing right to `collMod` demanded the drop, and now also accepts a refusal that changes nothing.
