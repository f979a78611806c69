# Time series in dumps

*2027-01-09 · backups · current*

## The problem

Waybill stores a measurement as a document. MongoDB's tools carry a time series as the buckets of `system.buckets.NAME`, so they
[could not restore their own dump of Waybill](../bugs/backups/bug-mongorestore_of_a_dump_with_a_time_series_empties_collections.md).

## Options

| Option | Why not |
|---|---|
| Refuse the dump | It takes mongodump from every database that has a time series. |
| Hide the option `timeseries` from the tools | The collection would come back as an ordinary one, which expires nothing. |
| Take measurements under the name of the buckets | Enough for Waybill, and kept for old dumps. MongoDB would still refuse the dump, after `--drop`. |
| **Give a bucket for each measurement, and take any that is not compressed** | Chosen. Tools 100.13 restore such a dump into both, and MongoDB 8.3 validates it. |

## Details

- A bucket keeps `meta` apart, which loses its place among the fields. The place goes in two bytes of the bucket's id, so a measurement comes back to the byte.
- Six more are a counter with a random start. A hash of that size could collide among the millions of measurements of one day, and mongorestore passes over a duplicate.
- The router's cursor packs them, and not the wire layer, so that a batch is cut by its final size.
- A measurement of over about 5 MiB fits no bucket, and goes as it is. Only Waybill takes that back.

## What it costs

A dump has each value three times, as `min`, `max` and `data`. In MongoDB the restored buckets stay one to a measurement, and so are not compact;
`waybill import` against MongoDB inserts measurements, and avoids that. A time series is now listed with the type `timeseries`, and without its index on `_id`.
MongoDB's own compressed buckets are still not read.

Guarded by `tests/test_mongodb_tools.py`.
