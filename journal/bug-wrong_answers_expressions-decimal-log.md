# A decimal `$log` missed whole answers

**How it showed.** `$floor` of the logarithm of a decimal 16 to base 2 was 3.

**Cause.** It is one rounded logarithm over another.

**Fix.** If the nearest integer gives the number exactly as a power of the base, that is the answer. Others may still
differ from MongoDB in the last digit.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** One more decimal power; not measured.
