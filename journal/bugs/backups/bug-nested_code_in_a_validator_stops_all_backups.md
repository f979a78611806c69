# Nested code in a validator stopped every backup

*2027-01-05 · backups · fixed*

**How it showed.** A user with `readWrite` on one database made a 2 KB validator of 103 code values within each other, and no
backup of the cluster succeeded.

**Cause.** Code with a scope takes two levels of JSON for one of BSON, which made it easy to reach [the manifest's
limit](bug-one_validator_stops_all_backups.md).

**Fix.** The same: a deep definition is kept as its bytes.

**Test.** `test_definitions_of_any_depth_are_backed_up` in `tests/test_tools_lose_nothing.py`, with validators, views and
`customData`.

**Cost.** Nothing more.

**Independent check.** Staged, [with the other deep definitions](bug-one_validator_stops_all_backups.md). Nothing was found.

**A second** read the manifest's fallback to bytes, which is taken whenever JSON is too deep or does not read back the same, and found nothing.
