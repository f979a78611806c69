# `onError` replaced good dates

*2027-01-05 · queries · fixed*

**How it showed.** `$convert` with `onError: null`, the usual migration, overwrote "5 Mar 2024 10:20:30 GMT" with null
and reported success. Seven digits, as in ISO's ordinal dates, became some other date.

**Cause.** Any text that Waybill did not read was a `ConversionFailure`, which `onError` catches, though MongoDB reads
many more forms. And the reader took one digit for a month or a day even with no separator.

**Fix.** Text is a `ConversionFailure` only if MongoDB cannot read it either: it is in a form that Waybill knows and has
an impossible field, or has too little for a year and a month, or has a character that no form has. Any other that is
not read fails with 238, which `onError` lets through. The ISO reader takes only whole forms. In 60,000 random texts and
formats put to both, no date that MongoDB read came to `onError`.

**Test.** `test_on_error_never_takes_the_place_of_a_good_date` in `tests/test_same_answers.py`, and cases in
`tests/differential/cases/found.jsonl`.

**Cost.** The other forms are still missing. Some text that is no date, such as "order 123456", now fails the command
with 238 where `onError` used to take it, as it does in MongoDB.

**An independent check** tried 22 common good and bad texts against MongoDB 6.0.5. Three were refused with 238, and the
rest agreed. It mended another difference: microseconds before 1970 were rounded down, and there towards 1970
(`test_microseconds_in_a_date_are_rounded_towards_1970`).
