# Three expressions answered as MongoDB 6.0, to clients that were told 8.0

*2027-01-05 · operations · fixed*

**How it showed.** By reading. `$add` of a decimal and a double showed all the double's binary digits, `$mod` of an integer by a whole double was an
integer, and `$dateToString` put a `Z` after a time that was not UTC's.

**Cause.** The language was checked against 6.0.5, the only server at hand, and MongoDB has changed all three since.

**Fix.** They follow the later manual and source. `$add` goes from left to right, and rounds each addend of a date, with a double's halves away from zero.

**Test.** `sums_remainders_and_zoned_dates_are_as_in_mongodb_8`. No 8.0 server has confirmed it, and other changes since 6.0 may have gone unnoticed.

**Cost.** A stored view or validator that uses one of them changes with it.

**Independent check.** By reading only, with no 8.0 server. It narrowed [the two excuses](../../reviews/changed-tests.md), and 3,600 new random commands then left
nothing unexplained.
