# Long CSV numbers and codes were rounded

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

`0E1234` became 0.0, and `12345678901234567.89` lost its cents.

**Cause.** A value became a double if JSON could read it.

**Fix.** The double must give back the digits that were written. An exponent also needs a sign or a decimal point, which programs write and codes such
as `12E3` lack.

A sibling: JSON rounded a whole number of more than 64 bits. That record is now reported. A JSON number with a point is still a double, as Extended JSON
defines it.

**Tests.** `test_no_number_or_code_is_changed` and `test_a_whole_number_that_json_would_round_is_reported` in `tests/test_import_formats.py`.
