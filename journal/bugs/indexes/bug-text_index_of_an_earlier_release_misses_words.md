# A text index of 0.3.0 went on missing words

*2027-01-10 · indexes · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** It found no word after a katakana middle dot or a soft hyphen, whatever release served it.

**Fix.** `finalize` [builds it again](../../decisions/renewing-indexes.md).

**Test.** The script.
