# A stream that resumed inside a split event repeated it

*2027-01-09 · queries · fixed*

Found as a lead by reading the router, and proved by an independent check, 2027-01-09.

**How it showed.** A consumer with `updateLookup` resumed after fragment 1 of 2. The document had been deleted, so the event now fitted, and came again whole.

**Cause.** The event is made anew, and nothing checked that it fell into the same parts. Fragments of two lookups could be joined too.

**Fix.** A fragment's token has a digest of the number of fragments and of those so far. If the new event has no such fragment, or the pipeline now drops it, the stream fails with 280, as MongoDB's does.
A router of 0.3.0 would misread such a token, so it waits for the gate `FRAGMENT_DIGESTS`. Of an older token only the fragment's number is checked.

**Test.** `test_a_split_event_is_resumed_only_if_its_rest_fits_what_was_sent` in `tests/test_change_streams.py`.
