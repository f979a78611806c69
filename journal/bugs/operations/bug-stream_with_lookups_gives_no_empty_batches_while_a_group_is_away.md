# A stream with lookups gave no empty batches while a group was away

*2027-01-10 · operations · fixed*

**Found by** the independent check of drivers, 2027-01-10.

**How it showed.** A stream with `updateLookup` answered no `getMore` for 24 s, so a client with a socket timeout lost it.

**Cause.** A lookup waited for its group's primary for up to 30 s, and held back the batch.

**Fix.** A lookup is given up after a second if some group has no primary. The batch ends there, and the next tries again.

**Rejected.** Ending it at the `getMore`'s own deadline. A stream with a short `maxAwaitTimeMS` would then never pass a lookup that is merely slow.

**Tests.** [The script](../../../tests/bugs/operations/stream_with_lookups_gives_no_empty_batches_while_a_group_is_away.py), and `test_it_gives_empty_batches_while_a_group_is_away_and_no_default_limit_ends_its_resumption`.
