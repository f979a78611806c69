# A measurement without a date passed when validation was bypassed

*2027-01-09 · queries · fixed*

Found by the independent check of writes, 2027-01-09.

It was stored, and never expired.

**Cause.** The demand for a date is a validator, and three places each dropped any validator.

**Fix.** `Validator::binds` decides, and no edit can be made of a document that is not `Validated`. Only a restore is excused, since a backup may hold what this bug stored. An increment in a time series no longer shares by bypassing validation.

**Test.** `test_bypassing_validation_stores_no_measurement_without_a_date` in `tests/test_write_rules.py`.
