# A range move changed which twin a read or a write by `_id` met

*2027-01-05 · sharding · fixed*

**How it showed.** A session updated a document by `_id`, read its write, and after a move read the [twin](../../decisions/twins.md) instead.

**Cause.** The first match was the one in the lowest group, or in one group the one that had come first. With eight groups or more, a read could
also be led to whichever was last sighted.

**Fix.** Twins come in the order of their shard keys. A query whose filter gives an `_id` runs as before. If two groups have a match, or one says
that it may hold twins of that `_id`, the router runs it again with the shard key added to its sort (`Scan::query_for_twins`). Such a group
leaves a write's search to the router, and takes no locks for a read. Sightings are no longer kept or used for `_id`s.

**Tests.** `test_the_lowest_shard_key_comes_first_wherever_they_are` in `test_twins.py`, and
`a_read_by_id_is_not_led_to_the_twin_that_was_last_sighted` in `router/lookups.rs`.

**What is left.** Other queries still give no order beyond their sorts, for twins as for any documents: a list of `_id`s, say, or `$first` in a `$group`
that follows no `$sort`.

**Cost.** A field in each page. A query that meets twins is made twice. **With eight groups or more, a `findOne` by `_id` without the shard key now asks
every group, and waits for any that is electing**, where it usually asked two. It did so already in smaller clusters, in transactions, and whenever a sighting
was missing; so did every retryable write by `_id`, which waits for no more groups than before. A write that is not retryable could use a sighting, and no
longer does. We know no cheaper way: one group cannot tell that another has a twin, and [claiming each `_id`](../../decisions/twins.md) would slow every insert. Not measured.

**Independent check.** Reads by `_id` gave twins in the order of their shard keys in each of 1,218 rounds, while
[they changed keys, ranges moved and primaries failed](bug-write_to_a_twin_stops_update_many.md).
