# A plain filter failed beside two megabytes of Spanish text

*2027-01-09 · queries · fixed*

**Found by** an independent check, 2027-01-09. No release had it.

**How it showed.** A search for one word got 146 after 10 ms of real work.

**Cause.** Since b9eef011, in a locale with contractions, every byte of both strings was charged to the budget at the slowest letter's price.

**Fix.** Comparisons draw on the allowance for four times their document's size (`collation/price.rs`), so the 100 KB that led to b9eef011 gets a fifth of a budget more, and not five budgets.
And two words that begin with unlike letters are charged only that far, in any locale; a test checks that against each locale's keys. Comparing short prefixes first was weighed: it would treble the time of each comparison, and not help short strings.

**Cost.** Text that differs from the filter's first in a digit, or outside ASCII, is still refused above about 9 MB in one document.

**Test.** `comparisons_draw_on_the_allowance_as_their_documents_size_calls_for`.
