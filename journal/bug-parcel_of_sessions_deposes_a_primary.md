# A parcel of sessions deposed a primary

**How it showed.** 200 sessions each had a receipt of 15 MiB in one group, and a later small write in another. A move of an empty range from the second to the first deposed the first's primary.
[The script](../tests/bugs/parcel_of_sessions_deposes_a_primary.py) shows it.

**Cause.** The parcel was small, but the recipient read and stored again every session that it named, in one turn.

**Fix.** It adopts them in turns, as it does [a list of sessions](bug-long_batches_receipts_depose_a_primary.md). A parcel could already wait part way. It is counted only when all of it is stored, and each part can be repeated.

**Test.** `a_parcel_that_replaces_long_batches_receipts_takes_several_turns`, in `shard/effort.rs`, fails without it.

**Cost.** Such a parcel's documents are compared again at each turn. Ordinary sessions come to no effort, and take one turn as before. No format changes.

The script saw no election in its one run with the fix. Nobody else has tried to break this fix.
