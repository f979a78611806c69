# A donor burnt its thread on many kept ranges

*2027-01-09 · sharding · fixed*

**Found by** the independent check of kept ranges, 2027-01-09. No release had it.

**How it showed.** With one member of the recipient down, an idle donor's thread was 16% busy after 1,000 moves, and 45% after 1,750.

**Cause.** Ten times a second, each kept range was compared with every start in the collection's ownership.

**Fix.** A binary search finds the starts within it. The script then measures 1%. No cost. 693537af then removed that search altogether. The review has since lost that search altogether, because the install that brings keys back now releases the range itself.

**Test.** The script, which measures processor time, and so is run only by the drill.

**Superseded on 2027-01-10.** [Donors keep no ranges any more](../../decisions/ranges-arrive-on-every-disk.md), and such a move is refused. The script has 0.4.0 make the moves, and upgrades the donor.
