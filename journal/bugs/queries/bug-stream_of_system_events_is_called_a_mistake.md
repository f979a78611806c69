# `showSystemEvents` was called a misspelling

*2027-01-09 · queries · fixed*

Found by the independent check of streams, 2027-01-09.

MongoDB's option was refused as an unknown field, and so was neither logged nor counted, because `UNSUPPORTED_OPTIONS` lacked it. It is now refused with 238, and passes when it is `false`.

**Test.** `test_system_events_are_a_missing_feature` in `tests/test_change_streams.py`.
