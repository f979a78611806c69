# A batch was sent back by each of its groups

*2027-01-10 · transactions · fixed*

**Found by** [an independent check](../../reviews/routers-after-format-32.md). With a pool of ten and no fault, 33 of 1,382 ordered batches over three groups failed with error 462, half done.

**Cause.** [A waiting write is sent back only once](../../decisions/full-pools.md), by its group's word. Three groups each gave that word once, and a driver has two retries.

**Fix.** Only the request that has a command's first statement can have it sent back. Any other waits, as an `updateMany` does.

That has since given way to [sending no such write back](../../decisions/plain-writes-keep-waiting.md).

**Tests.** The script.
