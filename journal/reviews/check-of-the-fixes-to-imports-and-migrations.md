# An independent check of the cut-over, import, export and time series in dumps

*2027-01-09 · backups · record*

An independent check read commits 75359dbb, 74d06a36, 34161726, 6dd28003, abd83b67, 87b70989, 181ef6fd and cad011f4, and ran the unchanged program beside release 0.3.0,
MongoDB 8.3 and its tools. Its labels are model-labelled. Each find showed in both of its first two runs, and its control passed.

## Finds

| Script | Kind | What happens |
|---|---|---|
| `failed_cut_over_leaves_a_collections_expiry_running` | lost data | A cut-over that fails late leaves a time series expiring. The source turns expiry off, the next cut-over exits 0, and the target deletes everything. |
| `failed_export_in_a_new_directory_replaces_collections` | lost data | `--drop` replaces the finished collections of a killed export, and then exits 1. |
| `import_replaces_a_time_series_with_its_raw_buckets` | lost data, new | A file of buckets without its metadata is stored as it is, with exit 0. |
| `import_drop_empties_a_time_series_in_mongodb` | lost data | One broken connection leaves it empty, and the stand-in is dropped too. |
| `import_splits_a_headless_semicolon_file_at_its_commas` | lost data | With `--fields`, if rows end in a semicolon. |
| `import_drop_makes_mongodbs_time_series_ordinary` | wrong answer | One insert between the drop and the create. |
| `import_reads_a_thousands_point_as_a_decimal_one` | wrong answer | Beside `1.300,50`, or a decimal comma after row 100. |
| `good_export_keeps_the_mark_of_a_failed_one` | other, new | A dropped collection's `.unfinished` stays, and every import exits 1. |

## What held

- Twelve kinds of time series went through mongodump and `export`, and back through mongorestore and `import`. All came back whole into Waybill. MongoDB refused unique
  and hashed indexes on measurements, reordered the fields of `meta`, and failed on a measurement of 6 MiB (for `import`, through its small cache).
- Release 0.3.0's exports, dumps and backup of time series loaded.
- Nine users tried nine commands on six names of buckets. None of the narrow roles read or wrote beyond its rights.
- A router with `replica_set` and logins kept shard keys and refused to drop zones.
- A migration from MongoDB that 0.3.0 began was resumed under writes, with three primaries killed. Four cut-overs under writes were refused, twelve were killed within
  two seconds, and the last left equal documents and the source's indexes. A repeat noticed a new index in the source.
- 80,000 doubles in CSV stayed numbers, and dates in six layouts read as before. Among 68 variants of a table, those that differed were stored as they were written.

## Different from 0.3.0

- `mongodump -c SERIES -o - | mongorestore -` now stores raw buckets. mongodump refuses a `--query` on a time series that names more than its `metaField`.
- 0.3.0 refuses a new export that has a time series.
- A whole dump with a URI that ends in `/admin` "has nothing to import". The changelog has the rule; the message gives no advice.
- A blank row under a header of a table of text is refused with `--drop`, as is a space before a quotation even with `--trim`, and a single column whose values have bars.

## The changed tests

Read, and not run. They are as strict as before. The loop over unreadable files became parameters, and now checks for leftovers after each. The migration's test keeps its
repeated cut-over, now before the source changes, and demands a failure afterwards. The other changes add cases or reformat.

## Runs that told nothing

The first migration used a clustered collection with expiry, which is refused. The first run of the variants gave no report. One restore had a wrong argument. One pipe
dropped the collection that it was dumping. Each was run again. One variant crashed the check's own script.

## Leads

- The changelog says that a cut-over exits 0 only if neither side has changed. By the code, a write to the target's documents after their digest is not seen.
- In MongoDB, a time series' refused index that is not unique fails `import --drop` in the middle of its swaps (seen once).
- Exporting over a time series that has become an ordinary collection leaves both files, and `import` refuses them (seen once).
- A time series whose default index was dropped gets it back in a migration (seen once).
- The exact recount before a rename uses `count`, which a sharded MongoDB estimates.
- `.NAME.dropped` can be longer than a file's name may be.
- Permits across a lost group, and passwords in messages, were only read.
