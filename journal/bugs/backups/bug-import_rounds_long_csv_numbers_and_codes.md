# Long CSV numbers and codes were rounded

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

`0E1234` became 0.0, and `12345678901234567.89` lost its cents.

**Cause.** A value became a double if JSON could read it.

**Fix.** The double must give back the digits that were written. An exponent also needs a sign or a decimal point, which programs write and codes such
as `12E3` lack.

**Test.** `test_no_number_or_code_is_changed` in `tests/test_import_formats.py`.
