# Large requests waited unevenly

*2027-01-09 · limits · fixed*

**Found by** an independent check of the listed bugs before 0.3.0, as a regression of `relay_drops_large_messages`.

**How it showed.** Some of 100 clients waited 12 s for a large query, where a round of them all took under 3.

**Cause.** A node reads each link at one rate, each of a router's threads has its own, and clients gather on the first threads.

**Fix.** A thread holds back a large request that is over a second younger than another thread's next. [The check](../../reviews/known-bugs-at-the-end.md) has the wrong guesses and the figures.
It missed 0.3.0. With it the script's longest wait was 7 s, in rounds of 3.6 s, on a busy machine. Small requests pay nothing.

**Test.** The unit test of the order in `router/src/runtime/links/mod.rs`. The script judges seconds, so it stays marked `timing`.
