# One collated string deposed a primary

*2027-01-09 · limits · fixed*

**Found by** the independent check of the fixes to security and geometry, 2027-01-09.

**How it showed.** Inserting 16 MB of "D" under a Hungarian index caused an election every time.

**Cause.** An ASCII byte was charged 16 ns in any locale. One that may begin a contraction takes about 200, in one call of the library.

**Fix.** A byte costs 160, except in the locales that are listed as having no such letters. A sort key cannot be made in pieces, and the library does not say which letters a locale contracts.

**Cost.** In the other locales, one document's collated strings could take about 0.9 MB in all. That stranded what 0.3.0 had stored, until there was [an allowance for risen prices](../../decisions/risen-prices.md).

**Test.** `words_and_collations_draw_on_the_budget` in `crates/document/tests/cost.rs`.
