# The default time limit ended a stream in a short outage

*2027-01-10 · operations · fixed*

**Found by** the independent check of drivers, 2027-01-10.

**How it showed.** With `defaultMaxTimeMS` set, a stream that had to resume while a group was away ended with error 50.

**Cause.** The `aggregate` that resumes a stream counted as a read. It must hear from every group, and a driver sends it only once.

**Fix.** No stream takes the default limit. One that names its own keeps it.

**Tests.** [The script](../../../tests/bugs/operations/default_time_limit_ends_a_stream_in_a_short_outage.py), and `test_it_gives_empty_batches_while_a_group_is_away_and_no_default_limit_ends_its_resumption`.
