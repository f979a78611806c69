# The `create` event of a time series could not be replayed

*2027-01-09 · operations · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09. It came with efb7737d, so no release had it.

**How it showed.** The event's `operationDescription` had `sortsMetaField`, which `create` refuses with 40415.

**Cause.** It was made from the stored options, and only `listCollections` left out the mark.

**Fix.** An event leaves it out too, except in a stream that is opened for a backup. An archive makes its collections from those events, and they would stop sorting without it.

**Cost.** None. As in `listCollections`' options, the event does not tell of `keepMetaOrder`, which MongoDB would refuse.

**Test.** `test_the_event_of_a_series_creation_makes_a_copy`.
