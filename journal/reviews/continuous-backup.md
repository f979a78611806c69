# Checking continuous backup

*2027-01-08 · testing · record*

An independent check of `backup --follow` and `restore --to-time`, before they landed. The fixes, and [what was added with them](../decisions/restoring-at-scale.md), are the checker's own, and have had no second reader.

## Found

| Where | What happened | Fix |
|---|---|---|
| A slow router | **The wrong second.** A base was dated by `hello`'s `localTime`. With that ten minutes behind, a base from after a deletion passed for one from before it | A segment's dates enclose both the archiver's clock and the router's corrected one |
| `archive/catalog.rs` | **A removed option came back**, if another change of that collection followed in the same segment. `modify` lists only what is set. A time series whose lifetime had been turned off would have expired its documents again | The archiver's events have the whole options or index |
| The same | A collection that a transaction creates is described only after its first writes, so a time in between would lack its options | Those events count from the first write |
| `moveChunk` | **It moved another range.** `find: {"at.site": 9}` was read as a document that lacks the key. The archive's own test of twins failed by that, once an added collection had changed where it began | Paths are expanded |
| A paused first archiver | One that slept before segment 0 until that had been pruned could begin a second chain beneath the first | A restore refuses segments whose times do not rise. It has no test |

The first two were found by reading. Their tests were written with the fixes, and were not run against the code before them.

## The changed expectation

The author had changed a test to expect `OutcomeUnknown` for the retry of a restored write after `--drop`. That answer was safe, since the write was not run again, but an ordinary backup gives `TransactionTooOld`.
The archive did not know that the write had committed, and so marked it erased. It knows now, and the test expects `TransactionTooOld` in both clusters again.

## Read, and found sound

- **Outcomes.** The first listing that is not earlier than the time covers every restored write. After a restart the listing is stored whole, with nothing withdrawn, which can only leave more in doubt.
- **Pruning during a restore.** The restore reads all that it needs before it changes anything, so a missing object is a refusal. No segment from a base's on names an earlier chunk.
- **Lost replies.** Chunks have random names. A segment that meets itself is told by its bytes, or by its writer, and then the position is read again.
- **Two archivers.** The loser leaves only chunks. It can move the shared hold, but history that is then missing is error 286.
- **Gaps.** No search crosses a change of `unbroken_from`, and a crash between a segment and its base's mark only makes another base due.
- **`take.rs`.** The two listings of outcomes, the hold and the check for an unfinished restore are in their old order.

## Left

- A write that was prepared before a drop, and commits after a segment's time, makes the collection seem new for the milliseconds until its `drop` event.
- After a loss, seconds go by events' `wallTime`, which for a transaction is when its decision arrived. One that was held up across the chosen second cuts the restore off before itself.

[A later check](definitions-restores-and-zones.md) found that the first cannot arise, and fixed the second.
