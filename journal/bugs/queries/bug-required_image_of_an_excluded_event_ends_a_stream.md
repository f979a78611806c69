# An excluded event's missing image ended a stream

*2027-01-09 · queries · fixed*

Found by the independent check of streams, 2027-01-09.

**How it showed.** A database's stream matched one collection, and required images. An update to another collection ended it with error 47, and so did each resumption.

**Cause.** The event failed as it was rendered, before the pipeline saw it.

**Fix.** Such an event is passed over if the leading `$match` stages would drop it whatever its images were. A filter on the missing image still fails, since dropping the event might skip a match.

**Test.** `test_an_image_is_required_only_of_an_event_that_could_match` in `tests/test_change_streams.py`.
