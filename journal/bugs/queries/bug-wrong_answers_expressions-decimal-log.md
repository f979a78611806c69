# A decimal `$log` missed whole answers

*2027-01-05 · queries · fixed*

**How it showed.** `$floor` of the logarithm of a decimal 16 to base 2 was 3.

**Cause.** It is one rounded logarithm over another.

**Fix.** If the nearest integer gives the number exactly as a power of the base, that is the answer. Others may still
differ from MongoDB in the last digit.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** One more decimal power; not measured.

**An independent check** ran 16,000 new random commands against MongoDB 6.0.5. They were not aimed at this fix. One
logarithm differed: of infinity to the base 0.1, which is minus infinity here and infinity there.
